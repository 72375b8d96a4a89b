"""One persistent HTTP/1.1 connection.

httptools parses the replies, because importing `http.client` takes a third of the time before
`submit` can send its first request (journal/client-latency.md).
"""

import re
import socket
from collections.abc import Callable, Mapping
from http import HTTPStatus
from typing import NamedTuple
from urllib.parse import urlsplit

import httptools

from retrycheck.client.errors import ConfigurationError, ServiceError

_DEFAULT_PORTS = {"http": 80, "https": 443}
_CONNECT_TIMEOUT_SECONDS = 3.0
_RECEIVE_BYTES = 2**18

# Shortens the timeout of the next pause in a reply, given its status, or 0 before that has arrived.
TimeoutLimit = Callable[[int, float], float]


class Response(NamedTuple):
    """The names in `headers` are in lowercase."""

    status: int
    headers: dict[str, str]
    body: bytes


class Connection:
    """Connects when it is needed. A transient failure closes it, and raises `OSError`."""

    def __init__(self, url: str) -> None:
        # Messages and the links in reports contain it, so it omits a user name and a password.
        self.url = re.sub(r"^(\w+://)?.*@", r"\1", url, flags=re.DOTALL)
        try:
            parts = urlsplit(url)
            is_plain_text = url.isascii() and url.isprintable() and " " not in url
            if parts.scheme not in _DEFAULT_PORTS or not parts.hostname or not is_plain_text:
                raise ValueError("expected http://HOST:PORT or https://HOST:PORT")
            self._port = parts.port or _DEFAULT_PORTS[parts.scheme]
        except ValueError as error:
            # The error for a port quotes it, and it can be a part of a password.
            reason = "expected http://HOST:PORT or https://HOST:PORT" if "@" in url else error
            raise ConfigurationError(f"invalid server URL {self.url!r}: {reason}") from None
        self.has_resolved = False
        self._host = parts.hostname
        self._is_secure = parts.scheme == "https"
        self._authority = parts.netloc.rpartition("@")[2]
        self._path_prefix = parts.path.rstrip("/")
        self._socket: socket.socket | None = None

    def send_request(
        self,
        method: str,
        path: str,
        headers: Mapping[str, str],
        body: bytes,
        timeout: float,
        limit_timeout: TimeoutLimit = lambda _, seconds: seconds,
    ) -> Response:
        """`timeout` limits the sending of the request, and each pause in the reply, in seconds."""
        fields = {"Host": self._authority, **headers, "Content-Length": str(len(body))}
        for name, value in fields.items():
            if not (value.isascii() and value.isprintable()):
                message = f"the header {name} contains characters other than printable ASCII"
                raise ConfigurationError(message)
        head = "".join(f"{name}: {value}\r\n" for name, value in fields.items())
        request = f"{method} {self._path_prefix}{path} HTTP/1.1\r\n{head}\r\n".encode() + body
        reader = _ResponseReader()
        try:
            stream = self._socket = self._socket or self._connect()
            stream.settimeout(limit_timeout(0, timeout))
            stream.sendall(request)
            return reader.read_response(stream, timeout, limit_timeout)
        finally:
            if not reader.is_connection_reusable:
                self.close()

    def close(self) -> None:
        if self._socket is not None:
            self._socket.close()
            self._socket = None

    def _connect(self) -> socket.socket:
        try:
            stream = socket.create_connection((self._host, self._port), _CONNECT_TIMEOUT_SECONDS)
        except UnicodeError as error:
            raise ConfigurationError(f"invalid server URL {self.url!r}: {error}") from error
        except OSError as error:
            is_unknown = isinstance(error, socket.gaierror) and error.errno == socket.EAI_NONAME
            self.has_resolved |= not is_unknown
            raise
        self.has_resolved = True
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self._is_secure:
            stream = self._start_tls(stream)
        return stream

    def _start_tls(self, stream: socket.socket) -> socket.socket:
        import ssl

        try:
            return ssl.create_default_context().wrap_socket(stream, server_hostname=self._host)
        except ssl.SSLCertVerificationError as error:
            raise ServiceError(
                f"cannot verify the certificate of {self.url}: {error.verify_message}; "
                "for a private certificate authority, set SSL_CERT_FILE"
            ) from error


class _ResponseReader:
    """The methods that start with `on_` are the callbacks of the parser."""

    def __init__(self) -> None:
        self.is_connection_reusable = False
        self._parser = httptools.HttpResponseParser(self)
        self._status = 0
        self._headers: dict[str, str] = {}
        self._blocks: list[bytes] = []
        self._is_complete = False

    def read_response(
        self, stream: socket.socket, timeout: float, limit_timeout: TimeoutLimit
    ) -> Response:
        while not self._is_complete and (data := stream.recv(_RECEIVE_BYTES)):
            try:
                self._parser.feed_data(data)
            except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
                raise ConnectionError(f"the reply is not HTTP/1.1: {error}") from error
            if not self._is_complete:
                stream.settimeout(limit_timeout(self._status, timeout))
        # A reply without either header ends with its connection.
        has_length = "content-length" in self._headers or "transfer-encoding" in self._headers
        if not self._is_complete and (has_length or self._status < HTTPStatus.OK):
            raise ConnectionError("the connection ended before the reply was complete")
        body = b"".join(self._blocks)
        self._blocks.clear()
        return Response(self._status, self._headers, body)

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.decode("latin-1").lower()] = value.decode("latin-1").strip()

    def on_headers_complete(self) -> None:
        self._status = self._parser.get_status_code()

    def on_body(self, block: bytes) -> None:
        self._blocks.append(block)

    def on_message_complete(self) -> None:
        # An informational reply precedes the final one.
        self._is_complete = self._status >= HTTPStatus.OK
        self.is_connection_reusable = self._is_complete and self._parser.should_keep_alive()
