"""The client against scripted servers on real sockets."""

import contextlib
import http.server
import json
import socket
import subprocess
import sys
import threading
import time
import types

import msgspec
import pytest

from retrycheck.cli import output
from retrycheck.cli.main import main
from retrycheck.client import transport
from retrycheck.client.errors import RefusalError, ServiceError
from retrycheck.client.manifest import build_manifest, encode_page
from retrycheck.client.service import ServiceClient
from retrycheck.client.transport import Transport
from retrycheck.service.local_cluster.ports import reserve_port
from tests.support.cluster import run_command

FILES = {"model.yaml": b"services: {}"}
RUN = {
    "id": "run-1",
    "state": "queued",
    "submitter": "alice",
    "checker_version": "1",
    "submitted_at": 0,
    "is_cancelled": False,
    "member_of_a_later_release": 1,
}
ACCEPTED = (202, {}, RUN)
DISCONNECT = None
ENDLESS_BODY = object()


def refuse(status, retry_after_seconds):
    return status, {"Retry-After": str(retry_after_seconds)}, {"code": "x", "message": "busy"}


class Script(contextlib.ExitStack):
    """Servers that share one list of replies, and record the port, time and key of each request."""

    def start_server(self, replies):
        requests = self.requests = getattr(self, "requests", [])
        bodies = self.bodies = []

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
                port = self.server.server_port
                requests.append((port, time.monotonic(), self.headers["Idempotency-Key"]))
                if (reply := replies.pop(0)) is not DISCONNECT:
                    status, headers, body = reply
                    self.send_response_only(status)
                    for header in headers.items():
                        self.send_header(*header)
                    self.end_headers()
                    with contextlib.suppress(OSError):
                        while body is ENDLESS_BODY:
                            self.wfile.write(b" ")
                            time.sleep(0.01)
                        self.wfile.write(json.dumps(body).encode())

            def do_GET(self):
                self.do_POST()

        server = self.enter_context(http.server.HTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        self.callback(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    def submit_run(self, replies, server_count, **keywords):
        urls = [self.start_server(replies) for _ in range(server_count)]
        return self.enter_context(ServiceClient(Transport(urls, "token", **keywords))).submit_run(
            FILES
        )


@pytest.fixture
def script():
    with Script() as script:
        yield script


def test_submit_omits_the_base_for_a_server_that_lacks_that_member(script, tmp_path):
    (tmp_path / "model.yaml").write_bytes(FILES["model.yaml"])
    # This is the reply of release 0.1.0.
    message = "invalid request body: Object contains unknown field `base`"
    url = script.start_server(
        [(400, {}, {"code": "invalid_request", "message": message}), ACCEPTED]
    )
    arguments = (tmp_path, "--no-wait", f"--base=run-{'0' * 24}", f"--server={url}")
    result = run_command("submit", *arguments, environment={"RETRYCHECK_TOKEN": "token"})
    assert result.returncode == 0, result.stderr
    assert ["base" in json.loads(body) for body in script.bodies] == [True, False]


@pytest.fixture
def submit_arguments(tmp_path, monkeypatch):
    """Those of a `submit` whose deadline has passed when its run ends."""
    (tmp_path / "model.yaml").write_bytes(FILES["model.yaml"])
    monkeypatch.setenv("RETRYCHECK_TOKEN", "token")
    monkeypatch.setattr(output, "MIN_COMPARISON_SECONDS", 0.2)
    return ["submit", str(tmp_path), "--deadline=0.001"]


@pytest.mark.parametrize("format_name", ["json", "html", "text"])
def test_deadline_ends_a_download_that_never_pauses(script, submit_arguments, capsys, format_name):
    url = script.start_server([ACCEPTED, (200, {}, ENDLESS_BODY)])
    assert main([*submit_arguments, f"--server={url}", f"--format={format_name}"]) == 4
    assert "run `retrycheck report run-1`" in capsys.readouterr().err
    assert len(script.requests) == 2


@pytest.mark.parametrize("format_name", ["html", "text"])
def test_deadline_ends_the_wait_for_a_base(script, submit_arguments, capsys, format_name):
    base_id = f"run-{'0' * 24}"
    url = script.start_server([ACCEPTED, *[(202, {}, RUN | {"id": base_id})] * 100_000])
    options = [f"--server={url}", f"--format={format_name}", f"--base={base_id}"]
    assert main([*submit_arguments, *options]) == 4
    assert f"run `retrycheck report run-1 --base {base_id}`" in capsys.readouterr().err


def test_lost_reply_is_retried_elsewhere_with_the_same_idempotency_key(script):
    assert script.submit_run([DISCONNECT, (502, {}, "<html>"), ACCEPTED], 3).id == "run-1"
    ports, _, keys = zip(*script.requests, strict=True)
    assert (len(set(ports)), len(set(keys))) == (3, 1)


@pytest.mark.parametrize(("status", "server_count"), [(429, 2), (503, 1)])
def test_retry_after_is_honored(script, status, server_count):
    script.submit_run([refuse(status, 1), ACCEPTED], server_count)
    (_, refusal_time, _), (_, retry_time, _) = script.requests
    assert retry_time - refusal_time >= 1


def test_unavailable_server_does_not_delay_the_next(script):
    assert script.submit_run([refuse(503, 3600), ACCEPTED], 2, retry_seconds=60).id == "run-1"


def test_giving_up_shows_the_hint(script):
    with pytest.raises(ServiceError, match="busy; retry after 3600 s"):
        script.submit_run([refuse(429, 3600)], 2)


def test_permanent_refusal_is_not_retried(script):
    with pytest.raises(RefusalError, match="too large"):
        script.submit_run([(413, {}, {"code": "limit_exceeded", "message": "too large"})], 2)


def test_reply_of_another_service_is_an_error(script):
    with pytest.raises(ServiceError, match="not the status of a run"):
        script.submit_run([(200, {}, "welcome")], 1)


def test_closed_port_is_skipped_or_named(script):
    closed_url = f"http://127.0.0.1:{reserve_port(script, 0, is_required=False)}"
    open_url = script.start_server([ACCEPTED] * 10)
    for _ in range(10):
        with ServiceClient(Transport([closed_url, open_url], "token", retry_seconds=0)) as client:
            assert client.submit_run(FILES).id == "run-1"
    with (
        ServiceClient(Transport([closed_url], "token", retry_seconds=0.1)) as client,
        pytest.raises(ServiceError, match=f"cannot reach {closed_url}"),
    ):
        client.submit_run(FILES)


def test_adding_a_file_changes_at_most_two_manifest_pages():
    files = {f"services/s{index}.yaml": str(index).encode() for index in range(2000)}
    base_pages = set(build_manifest(files).page_digests)
    for index in range(0, 2000, 20):
        edited = build_manifest(files | {f"services/s{index}_new.yaml": b"new"})
        assert 1 <= len(set(edited.page_digests) - base_pages) <= 2 < len(base_pages)


def test_first_request_outlasts_a_restart_of_every_server(script, monkeypatch):
    closed_url = f"http://127.0.0.1:{reserve_port(script, 0, is_required=False)}"
    open_port = int(script.start_server([ACCEPTED]).rpartition(":")[2])
    clock = types.SimpleNamespace(seconds=0.0, monotonic=lambda: clock.seconds)
    clock.sleep = lambda seconds: setattr(clock, "seconds", clock.seconds + seconds)
    monkeypatch.setattr(transport, "time", clock)
    create_connection = socket.create_connection

    def connect_after_restart(address, *arguments):
        is_restarted = clock.seconds > 120
        return create_connection(("127.0.0.1", open_port) if is_restarted else address, *arguments)

    monkeypatch.setattr(socket, "create_connection", connect_after_restart)
    with ServiceClient(Transport([closed_url], "token")) as client:
        assert client.submit_run(FILES).id == "run-1"

    def fail_to_resolve(*_):
        raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")

    monkeypatch.setattr(socket, "create_connection", fail_to_resolve)
    with (
        ServiceClient(Transport([closed_url], "token")) as client,
        pytest.raises(ServiceError, match=r"not known; gave up after (9|10) s"),
    ):
        client.submit_run(FILES)


def test_submit_saves_its_run_before_it_imports_msgspec(script, tmp_path):
    (tmp_path / "model.yaml").write_bytes(FILES["model.yaml"])
    arguments = [
        "submit",
        str(tmp_path),
        "--no-wait",
        f"--server={script.start_server([ACCEPTED])}",
    ]
    source = f"""
import sys
from retrycheck.cli.main import main
main({arguments})
print(sorted({{"msgspec", "http.client", "ssl"}} & sys.modules.keys()))
"""
    command, environment = [sys.executable, "-c", source], {"RETRYCHECK_TOKEN": "token"}
    assert subprocess.check_output(command, env=environment, text=True) == "run-1\n[]\n"


@pytest.mark.parametrize("body", [{}, {"missing": 1}, {"missing": ["0" * 64]}, "<html>"])
def test_conflict_that_names_no_sent_file_is_an_error(script, body):
    with pytest.raises(ServiceError, match="status 409"):
        script.submit_run([(409, {}, body)], 1)


def test_manifest_page_has_the_encoding_of_the_first_release():
    page = [('é/"a"\\\x7f\u2028😀.yaml', "0" * 64)]
    assert encode_page(page) == msgspec.json.encode(page)
