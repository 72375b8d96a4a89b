"""The limits on the connections of the API, with and without TLS."""

import base64
import contextlib
import http.client
import json
import os
import select
import signal
import socket
import ssl

import psutil
import pytest

from retrycheck.service.local_cluster.ports import HOST
from tests.support.certificates import write_certificate
from tests.support.cluster import get_metric, wait_until
from tests.support.nodes import create_unique_files

LIMIT = 16
LOWER_LIMITS = f"""
from retrycheck.service.http import listener

listener.MAX_IDLE_CONNECTION_COUNT = {LIMIT}
"""
SHORTEN_TIMEOUTS = """
from retrycheck.service.http import downloads, listener

downloads._WRITE_TIMEOUT_SECONDS = listener._HANDSHAKE_TIMEOUT_SECONDS = 3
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
        sockets = self.process.net_connections("tcp")
        return sum(each.laddr.port == self.server.port and bool(each.raddr) for each in sockets)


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
def test_polls_of_one_submitter_leave_connections_under_a_low_limit_on_open_files(endpoint):
    endpoint.start_server("import resource\nresource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))")
    run_id = endpoint.submit_run(endpoint.create_connection())[1]["id"]
    for _ in range(150):
        endpoint.send_request(endpoint.create_connection(), "GET", f"/v1/runs/{run_id}?wait=60")
    name = "retrycheck_http_requests_total"
    wait_until(lambda: get_metric(endpoint.server.url, name, status="429") > 0, 30)
    assert get_metric(endpoint.server.url, name, route="get_run", status="200") == 0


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
