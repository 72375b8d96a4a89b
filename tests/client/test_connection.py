"""A connection against a server that sends given bytes."""

import contextlib
import socket
import threading

import pytest

from retrycheck.client.connection import Connection
from retrycheck.client.errors import ConfigurationError

SIZED = b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhello"
CHUNKED = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhe\r\n3\r\nllo\r\n0\r\n\r\n"
CLOSING = b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 5\r\n\r\nhello"
UNSIZED = b"HTTP/1.0 200 OK\r\n\r\nhello"
INFORMATIONAL = b"HTTP/1.1 103 Early Hints\r\n\r\n"


@contextlib.contextmanager
def open_connection(sessions):
    """Yield a connection and the requests. Each of `sessions` lists the replies on one socket."""
    requests = []

    def serve_sessions():
        for replies in sessions:
            with listener.accept()[0] as stream, stream.makefile("rb") as reader:
                for reply in replies:
                    requests.append(b"".join(iter(reader.readline, b"\r\n")))
                    stream.sendall(reply)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve_sessions, daemon=True).start()
        url = f"http://127.0.0.1:{listener.getsockname()[1]}/prefix/"
        with contextlib.closing(Connection(url)) as connection:
            yield connection, requests


def get_body(connection, headers=None):
    return connection.send_request("GET", "/path", headers or {}, b"", timeout=120).body


def test_connection_is_reused_until_the_server_ends_it():
    sessions = [[SIZED, CHUNKED, INFORMATIONAL + SIZED, CLOSING], [UNSIZED], [SIZED]]
    with open_connection(sessions) as (connection, requests):
        assert [get_body(connection) for _ in range(6)] == [b"hello"] * 6
    assert requests[0].startswith(b"GET /prefix/path HTTP/1.1\r\nHost: 127.0.0.1:")


@pytest.mark.parametrize(
    "reply", [b"", SIZED[:12], SIZED[:-1], CHUNKED[:-5], INFORMATIONAL, b"SSH-2.0-OpenSSH\r\n"]
)
def test_incomplete_or_invalid_reply_is_a_transient_error(reply):
    with open_connection([[reply], [SIZED]]) as (connection, _):
        with pytest.raises(ConnectionError):
            get_body(connection)
        assert get_body(connection) == b"hello"


def test_header_with_a_line_break_is_refused():
    with open_connection([]) as (connection, _), pytest.raises(ConfigurationError, match="Key"):
        get_body(connection, {"Key": "a\r\nOther: b"})


@pytest.mark.parametrize(
    "url", ["ftp://host", "http://", "http://host:port", "http://a b", "http://host/\x01", "host"]
)
def test_invalid_url_is_refused(url):
    with pytest.raises(ConfigurationError, match="invalid server URL"):
        Connection(url)
