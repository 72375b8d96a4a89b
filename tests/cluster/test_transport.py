import asyncio
import contextlib
import random
import ssl

import msgspec
import pytest

from retrycheck.checker.version import get_checker_version
from retrycheck.cluster import messages, transport
from retrycheck.cluster.addresses import split_address
from retrycheck.cluster.credentials import Credentials, CredentialsError, load_credentials
from retrycheck.cluster.interfaces import WorkerInfo
from retrycheck.cluster.transport import RefusedError, TransportError, VersionMismatchError
from retrycheck.slices.searches import SearchResult, SearchTask
from tests.support.fuzzing import create_generator, mutate_frame
from tests.support.scripted_checker import create_result, create_task, run_check
from tests.support.worker_nodes import SECRET, run_in_event_loop

OTHER_SECRET = SECRET.upper()


def create_credentials(secret):
    return Credentials(secret) if secret else None


@contextlib.asynccontextmanager
async def open_echo_server(secret, **options):
    """Yield the address, and the list of the connections that passed the handshake."""
    connections = []

    async def echo_frames(connection):
        connections.append(connection)
        while True:
            connection.send_frame(await connection.receive_frame())

    listener = await transport.listen(
        "127.0.0.1:0", create_credentials(secret), echo_frames, **options
    )
    try:
        yield listener.address, connections
    finally:
        await listener.close()


async def read_until_closed(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(OSError):
        return await reader.read()
    return b""


@pytest.mark.parametrize("secret", [SECRET, None])
@run_in_event_loop
async def test_frames_of_any_size_arrive_in_order(secret):
    frames = [random.Random(size).randbytes(size) for size in (0, 1, 2**20, 3 * 2**20 + 1, 5)]
    async with open_echo_server(secret) as (address, _):
        connection = await transport.connect(address, create_credentials(secret))
        for frame in frames:
            connection.send_frame(frame)
        assert [await connection.receive_frame() for _ in frames] == frames
        connection.close()


@pytest.mark.parametrize(
    ("server_secret", "client_secret", "message"),
    [
        (SECRET, OTHER_SECRET, "has a different cluster secret"),
        (SECRET, None, "requires a cluster secret, but this node has none"),
        (None, SECRET, "has no cluster secret, but this node requires one"),
    ],
)
@run_in_event_loop
async def test_mismatched_credentials_are_refused(server_secret, client_secret, message):
    async with open_echo_server(server_secret) as (address, connections):
        with pytest.raises(RefusedError, match=message):
            await transport.connect(address, create_credentials(client_secret))
        assert connections == []


@pytest.mark.parametrize("has_certificate", [False, True])
@run_in_event_loop
async def test_the_server_authenticates_a_client_that_does_not_verify_it(has_certificate):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    if has_certificate:
        context = Credentials(OTHER_SECRET).client_context
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    credentials = Credentials(OTHER_SECRET)
    credentials.client_context = context
    async with open_echo_server(SECRET) as (address, connections):
        with pytest.raises(TransportError):
            await transport.connect(address, credentials)
        assert connections == []


@run_in_event_loop
async def test_cleartext_after_the_preamble_is_never_read_as_a_frame():
    version = get_checker_version().encode()
    async with open_echo_server(SECRET) as (address, connections):
        reader, writer = await asyncio.open_connection(*split_address(address))
        writer.write(b"retrycheck/1 tls\n" + len(version).to_bytes(4) + version)
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            await reader.readexactly(17)
            await writer.start_tls(Credentials(SECRET).client_context)
            await reader.read(1)
        await asyncio.sleep(0.1)
        writer.transport.abort()
        assert connections == []


@run_in_event_loop
async def test_another_checker_version_is_refused(monkeypatch):
    versions = iter(["first", "second"])
    monkeypatch.setattr(transport, "get_checker_version", lambda: next(versions))
    async with open_echo_server(SECRET) as (address, connections):
        with pytest.raises(VersionMismatchError, match=r"'first'.*'second'|'second'.*'first'"):
            await transport.connect(address, Credentials(SECRET))
        assert connections == []


@run_in_event_loop
async def test_an_http_request_and_a_silent_client_are_disconnected():
    async with open_echo_server(SECRET, timeout_seconds=0.2) as (address, connections):
        for request in (b"GET /v1/runs HTTP/1.1\r\n\r\n", b""):
            reader, writer = await asyncio.open_connection(*split_address(address))
            writer.write(request)
            assert await read_until_closed(reader, writer) in (b"", b"retrycheck/1 tls\n")
        assert connections == []


@run_in_event_loop
async def test_an_oversized_frame_is_refused_by_its_header():
    async with open_echo_server(None) as (address, _):
        connection = await transport.connect(address, None)
        connection.send_frame(bytes(11))
        with pytest.raises(TransportError, match="11 bytes exceeds 10 bytes"):
            await connection.receive_frame(maximum_bytes=10)
        connection.close()


def test_an_address_other_than_loopback_requires_credentials():
    with pytest.raises(CredentialsError, match="requires a cluster secret"):
        transport.bind_socket("0.0.0.0:0", None)


@pytest.mark.parametrize("address", ["host", "http://host:80", "host:80/", ":80", "host:99999"])
def test_a_malformed_address_is_named(address):
    with pytest.raises(ValueError, match="HOST:PORT"):
        split_address(address)


@run_in_event_loop
async def test_a_secret_file_may_have_a_byte_order_mark_and_a_line_end(tmp_path):
    (tmp_path / "secret").write_bytes(f"\ufeff{SECRET}\r\n".encode())
    async with open_echo_server(SECRET) as (address, _):
        connection = await transport.connect(address, load_credentials(tmp_path / "secret"))
        connection.send_frame(b"frame")
        assert await connection.receive_frame() == b"frame"
        connection.close()


def test_a_short_or_unreadable_secret_is_an_error(tmp_path):
    with pytest.raises(CredentialsError, match="cannot read"):
        load_credentials(tmp_path / "secret")
    (tmp_path / "secret").write_text("\n")
    with pytest.raises(CredentialsError, match="has 0 characters"):
        load_credentials(tmp_path / "secret")


def list_sample_messages():
    _, task = create_task("sample", list_count=3)
    scripts = ({"subtask_count": 2}, {"violates": True})
    results = [create_result(SearchTask(1), script) for script in scripts]
    searched = messages.TasksSearched(results, 0.5, 0.5)
    completed_searches = {b"key": messages.encode_raw(SearchResult(3, results[0].records))}
    request = messages.CheckRequest(messages.encode_raw(task), completed_searches)
    outcomes = [
        messages.encode_outcome(request, run_check(task, {}, None)),
        messages.CheckFinished(messages.encode_fault("cause")),
    ]
    return [
        (messages.WORKER_INFO_DECODER, WorkerInfo("worker", "machine", "127.0.0.1:1", 1)),
        (messages.WORKER_REPORT_DECODER, messages.BatchReport(1, outcomes, 0, 0.5)),
        (messages.WORKER_REPORT_DECODER, messages.TasksReport(1, searched)),
        (messages.WORKER_REPORT_DECODER, messages.LeasePayload(1, b"payload")),
        (messages.SERVER_MESSAGE_DECODER, messages.RunChecks(1, [request], 0.1, 0.1)),
    ]


@pytest.mark.parametrize(("decoder", "message"), list_sample_messages())
def test_a_mutated_message_decodes_or_raises_a_transport_error(decoder, message):
    frame = msgspec.msgpack.encode(message)
    assert transport.decode_message(decoder, frame) == message
    generator = create_generator(type(message).__name__)
    error_count = 0
    for _ in range(20_000):
        try:
            transport.decode_message(decoder, mutate_frame(frame, generator))
        except TransportError:
            error_count += 1
    assert 0 < error_count < 20_000
