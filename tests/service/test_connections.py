"""The limits on the connections of the API, with and without TLS."""

import base64
import contextlib
import http.client
import json
import os
import resource
import select
import signal
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from retrycheck.service.local_cluster.ports import HOST
from tests.support.certificates import write_certificate
from tests.support.cluster import get_metric, is_running, wait_until
from tests.support.nodes import create_unique_files

LIMIT = 16
LOWER_LIMITS = f"""
from retrycheck.service.http import listener

listener.MAX_IDLE_CONNECTION_COUNT = {LIMIT}
"""
LIMIT_OPEN_FILES = "import resource\nresource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))"
SHORTEN_TIMEOUTS = """
from retrycheck.service.http import downloads, tls_relay

downloads._WRITE_TIMEOUT_SECONDS = 3
tls_relay._HANDSHAKE_TIMEOUT_SECONDS = tls_relay._BLOCKED_TIMEOUT_SECONDS = 3
"""
LOG_HANDSHAKES = """
import os, ssl

do_handshake = ssl.SSLObject.do_handshake

def log_handshake(self):
    with open({log_path!r}, "a") as log:
        log.write(f"{{os.getpid()}}\\n")
    do_handshake(self)

ssl.SSLObject.do_handshake = log_handshake
"""
REFUSE_WITHOUT_BURST = """
from retrycheck.service.http import throttle

throttle.IN_PROGRESS_WRITE_COUNT = throttle.RETRY_BURST_COUNT = 0
throttle.MIN_RETRIES_PER_SECOND = 1 / 50
"""


class Endpoint(contextlib.ExitStack):
    def __init__(self, deployment, certificate_path):
        super().__init__()
        self._deployment, self._path = deployment, certificate_path
        self._context = certificate_path and ssl.create_default_context(cafile=certificate_path)

    def start_server(self, prelude=""):
        options = (f"--tls-{name}={self._path}" for name in ("certificate", "key") if self._path)
        self.server = self._deployment.start_server(*options, prelude=prelude, should_wait=False)
        self.process = psutil.Process(self.server.process.pid)
        wait_until(self.server.is_listening)
        with contextlib.closing(self.create_connection()) as connection:
            wait_until(lambda: self.call(connection, "GET", "/healthz")[0].status == 200)

    def create_connection(self):
        if self._context:
            connection = http.client.HTTPSConnection(HOST, self.server.port, context=self._context)
        else:
            connection = http.client.HTTPConnection(HOST, self.server.port)
        connection.timeout = 60
        return self.enter_context(contextlib.closing(connection))

    def open_silent_socket(self):
        return self.enter_context(socket.create_connection((HOST, self.server.port), 60))

    def send_request(self, connection, method, path, body=None):
        headers = {"Authorization": f"Bearer {self._deployment.token}"}
        connection.request(method, path, body and json.dumps(body), headers)

    def call(self, connection, *request):
        self.send_request(connection, *request)
        response = connection.getresponse()
        return response, json.loads(response.read())

    def submit_run(self, connection, padding=""):
        text = f"{create_unique_files()['model.yaml'].decode()}#{padding}\n"
        body = {"files": {"model.yaml": text}}
        return *self.call(connection, "POST", "/v1/runs", body), text

    def count_connections(self):
        sockets = []
        for process in (self.process, *self.process.children(recursive=True)):
            with contextlib.suppress(psutil.NoSuchProcess):
                sockets += process.net_connections("tcp")
        return len({each.raddr for each in sockets if each.laddr.port == self.server.port} - {()})

    def list_tls_processes(self):
        """Return the supervisor, and then its children."""
        (supervisor,) = (
            p for p in self.process.children() if p.cmdline() == self.process.cmdline()
        )
        return [supervisor, *supervisor.children()]


@pytest.fixture(params=["plain", "tls"])
def endpoint(request, sqlite_deployment, tmp_path):
    write_certificate(path := tmp_path / "server.pem")
    with Endpoint(sqlite_deployment, path if request.param == "tls" else None) as endpoint:
        yield endpoint


def test_idle_connections_are_bounded_and_a_request_in_progress_is_kept(endpoint):
    endpoint.start_server(LOWER_LIMITS)
    waiting = endpoint.create_connection()
    run_id = endpoint.submit_run(waiting)[1]["id"]
    endpoint.send_request(waiting, "GET", f"/v1/runs/{run_id}?wait=60")
    for _ in range(4 * LIMIT):
        endpoint.open_silent_socket()
        assert endpoint.call(endpoint.create_connection(), "GET", "/healthz")[0].status == 200
    wait_until(lambda: endpoint.count_connections() <= LIMIT + 1, 5)
    endpoint.call(endpoint.create_connection(), "POST", f"/v1/runs/{run_id}/cancel")
    assert json.load(waiting.getresponse())["is_cancelled"]


def test_oldest_pending_sockets_are_closed_when_more_arrive_than_the_server_can_start(endpoint):
    prelude = "from retrycheck.service.http import listener\n"
    endpoint.start_server(f"{prelude}listener.MAX_PENDING_SOCKET_COUNT = {LIMIT}\n")
    endpoint.process.send_signal(signal.SIGSTOP)
    sockets = [endpoint.open_silent_socket() for _ in range(4 * LIMIT)]
    endpoint.process.send_signal(signal.SIGCONT)
    assert endpoint.call(endpoint.create_connection(), "GET", "/healthz")[0].status == 200
    closed = select.select(sockets, [], [], 0)[0]
    assert len(closed) >= 2 * LIMIT and sockets[-1] not in closed


@pytest.mark.parametrize("endpoint", ["plain"], indirect=True)
def test_burst_below_the_limit_waits_for_a_busy_server(endpoint):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    endpoint.start_server(
        "from retrycheck.service.http import listener\n"
        "start = listener.Listener._close_idle_connections\n"
        "def stop_starts(self):\n"
        "    listener._MAX_STARTS_PER_ITERATION *= len(self._pending) < 2\n"
        "    start(self)\n"
        "listener.Listener._close_idle_connections = stop_starts\n"
    )
    endpoint.process.send_signal(signal.SIGSTOP)
    sockets = [endpoint.open_silent_socket() for _ in range(1000)]
    endpoint.process.send_signal(signal.SIGCONT)
    sockets += (endpoint.open_silent_socket() for _ in range(3000))
    wait_until(lambda: endpoint.count_connections() >= len(sockets), 30)


@pytest.mark.parametrize("endpoint", ["plain"], indirect=True)
def test_polls_of_one_submitter_leave_connections_under_a_low_limit_on_open_files(endpoint):
    endpoint.start_server(LIMIT_OPEN_FILES)
    run_id = endpoint.submit_run(endpoint.create_connection())[1]["id"]
    for _ in range(150):
        endpoint.send_request(endpoint.create_connection(), "GET", f"/v1/runs/{run_id}?wait=60")
    name = "retrycheck_http_requests_total"
    wait_until(lambda: get_metric(endpoint.server.url, name, status="429") > 0, 30)
    assert get_metric(endpoint.server.url, name, route="get_run", status="200") == 0


@pytest.mark.parametrize("endpoint", ["plain"], indirect=True)
def test_burst_that_fits_the_connections_is_served_under_a_low_limit_on_open_files(endpoint):
    endpoint.start_server(LIMIT_OPEN_FILES)
    endpoint.process.suspend()
    for connection in (connections := [endpoint.create_connection() for _ in range(100)]):
        endpoint.send_request(connection, "GET", "/healthz")
    endpoint.process.resume()
    assert {connection.getresponse().status for connection in connections} == {200}


def test_refusal_with_a_long_hint_closes_its_connection(endpoint):
    endpoint.start_server(REFUSE_WITHOUT_BURST)
    response, reply, _ = endpoint.submit_run(endpoint.create_connection())
    assert (response.status, response.headers["Retry-After"]) == (503, "50")
    assert (reply["retry_after_seconds"], response.will_close) == (50, True)


def test_large_bodies_arrive_whole_and_a_client_that_stops_reading_is_dropped(endpoint):
    endpoint.start_server(SHORTEN_TIMEOUTS)
    with contextlib.closing(endpoint.create_connection()) as connection:
        _, run, text = endpoint.submit_run(connection, os.urandom(12 * 2**20).hex())
        endpoint.send_request(connection, "GET", f"/v1/runs/{run['id']}/files")
        connection.getresponse()
        wait_until(lambda: endpoint.count_connections() == 0, 60)
    endpoint.server.process.kill()
    endpoint.start_server()
    _, reply = endpoint.call(endpoint.create_connection(), "GET", f"/v1/runs/{run['id']}/files")
    assert base64.b64decode(reply["files"]["model.yaml"]).decode() == text


@pytest.mark.parametrize("endpoint", ["tls"], indirect=True)
@pytest.mark.parametrize("data", [b"", b"\x16\x03\x01", b"GET /healthz HTTP/1.1\r\n\r\n"])
def test_handshake_that_stalls_or_fails_ends_its_connection(endpoint, data):
    endpoint.start_server(SHORTEN_TIMEOUTS)
    client_socket = endpoint.open_silent_socket()
    client_socket.sendall(data)
    while client_socket.recv(1024):
        pass
    wait_until(lambda: endpoint.count_connections() == 0, 60)


@pytest.mark.parametrize("endpoint", ["tls"], indirect=True)
def test_no_handshake_runs_in_the_process_that_executes_the_runs(endpoint, tmp_path):
    endpoint.start_server(LOG_HANDSHAKES.format(log_path=str(tmp_path / "handshakes")))
    pids = set(map(int, (tmp_path / "handshakes").read_text().split()))
    assert pids and endpoint.process.pid not in pids


@pytest.mark.parametrize("endpoint", ["tls"], indirect=True)
def test_burst_beyond_the_channel_to_the_tls_processes_gets_hints(endpoint):
    endpoint.start_server(REFUSE_WITHOUT_BURST)
    connections = [endpoint.create_connection() for _ in range(200)]
    processes = endpoint.list_tls_processes()
    with ThreadPoolExecutor(len(connections)) as executor:
        for process in processes:
            process.suspend()
        replies = executor.map(endpoint.submit_run, connections)
        wait_until(lambda: endpoint.count_connections() >= len(connections))
        for process in processes:
            process.resume()
        assert all(int(response.headers["Retry-After"]) for response, _, _ in replies)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a hint needs a completed handshake")
@pytest.mark.parametrize("endpoint", ["tls"], indirect=True)
def test_client_gets_a_hint_while_the_tls_processes_get_no_cpu(endpoint):
    endpoint.start_server(REFUSE_WITHOUT_BURST)
    supervisor = endpoint.list_tls_processes()[0]
    supervisor.suspend()
    endpoint.callback(supervisor.resume)
    wait_until(lambda: supervisor.status() == psutil.STATUS_STOPPED)
    for process in (processes := supervisor.children()):
        process.suspend()
        endpoint.callback(process.resume)
    wait_until(lambda: all(process.status() == psutil.STATUS_STOPPED for process in processes))
    (connection := endpoint.create_connection()).timeout = 3
    assert int(endpoint.submit_run(connection)[0].headers["Retry-After"])


@pytest.mark.parametrize("endpoint", ["tls"], indirect=True)
def test_clients_that_never_close_are_bounded_in_the_tls_processes(endpoint):
    prelude = "from retrycheck.service.http import tls_relay\n"
    prelude += "tls_relay.MAX_BLOCKED_CONNECTION_COUNT = 2\n"
    endpoint.start_server(prelude)
    for _ in range(2 * LIMIT):
        (connection := endpoint.create_connection()).connect()
        connection.sock.sendall(b"GET /healthz HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n")
        while connection.sock.recv(1024):
            pass
    limit = 2 * len(endpoint.list_tls_processes()[1:])
    wait_until(lambda: endpoint.count_connections() <= limit, 60)


@pytest.mark.parametrize("endpoint", ["tls"], indirect=True)
def test_tls_processes_restart_without_their_key_file_and_end_with_the_server(endpoint, tmp_path):
    endpoint.start_server()
    (tmp_path / "server.pem").unlink()
    for process in (killed := endpoint.list_tls_processes()[1:]):
        process.kill()
    wait_until(lambda: not any(map(is_running, killed)))
    assert endpoint.call(endpoint.create_connection(), "GET", "/healthz")[0].status == 200
    processes = endpoint.list_tls_processes()
    endpoint.process.kill()
    wait_until(lambda: not any(map(is_running, processes)))


@pytest.mark.parametrize("endpoint", ["tls"], indirect=True)
def test_server_stops_when_no_tls_process_can_return(endpoint):
    endpoint.start_server()
    endpoint.list_tls_processes()[0].suspend()
    for process in (killed := endpoint.list_tls_processes()):
        process.kill()
    wait_until(lambda: not any(map(is_running, killed)))
    endpoint.open_silent_socket()
    assert endpoint.server.process.wait(60) == 0


@pytest.mark.parametrize("endpoint", ["tls"], indirect=True)
def test_draining_server_answers_after_sigterm_to_its_tls_processes(endpoint):
    endpoint.start_server()
    connection = endpoint.create_connection()
    path = f"/v1/runs/{endpoint.submit_run(connection)[1]['id']}"
    wait_until(lambda: endpoint.call(connection, "GET", path)[1]["state"] == "running")
    for process in (processes := [*endpoint.list_tls_processes(), endpoint.process]):
        process.terminate()
    wait_until(lambda: "shutting down" in endpoint.call(connection, "GET", "/readyz")[1]["message"])
    assert endpoint.call(connection, "POST", f"{path}/cancel")[1]["is_cancelled"]
    assert endpoint.server.process.wait(60) == 0
    wait_until(lambda: not any(map(is_running, processes)))
