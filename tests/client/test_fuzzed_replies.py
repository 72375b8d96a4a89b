"""`report` ends with an exit code on any reply of a server, and never accepts a damaged one."""

import hashlib
import http.server
import json
import threading

import msgspec
import pytest
import zstandard

from retrycheck.cli.exits import ExitCode
from retrycheck.cli.main import main
from retrycheck.client.compression import decompress_frames
from retrycheck.client.protocol import ComparisonRequest, ExcerptRequest, RunStatus
from retrycheck.report.chunks import index_chunk
from retrycheck.report.header import END_OF_REPORT
from retrycheck.service.excerpts import list_excerpt_frames
from retrycheck.service.renderer.comparisons import render_call
from retrycheck.service.renderer.messages import RenderComparison
from retrycheck.service.report_cache import Chunk, Page
from tests.support.fuzzing import create_generator, mutate_frame, mutate_json
from tests.support.models import load_document
from tests.support.reports import create_charge_document, edit_document, read_corpus_document
from tests.support.runs import render_model

MUTATION_COUNT = 350
FORMATS = ("text", "json", "sarif", "junit", "github", "markdown", "html")
ARGUMENTS = [
    ["report", "run", f"--format={name}", *base]
    for name in FORMATS
    for base in ([], ["--base=base"])
]
ERROR_CODES = (ExitCode.INVALID, ExitCode.SERVICE_FAILED)


def create_page(document):
    compress = zstandard.ZstdCompressor(write_checksum=True).compress
    chunks = [
        Chunk(chunk.digest, compress(chunk.content), index_chunk(chunk.content))
        for chunk in render_model(load_document(document)).chunks
    ]
    return Page(hashlib.sha256(b"".join(chunk.digest for chunk in chunks)).digest(), chunks)


@pytest.fixture(scope="module")
def pages():
    """The cause of the changed verdict cites a service that the first excerpt lacks."""
    document = read_corpus_document("cascade_consumer_duplicates")
    document["services"]["accounts"] = create_charge_document(["proven"])["services"]["service0000"]
    document["topics"]["events"] = {"fields": {"id": "string"}, "identity": "id"}
    document["externals"]["psp"] = {"idempotency": "none"}
    base = edit_document(document, {"services/orders/operations/ship/steps/0/bookkeeping": True})
    return {"run": [create_page(document)], "base": [create_page(base)]}


class ReplyHandler(http.server.BaseHTTPRequestHandler):
    """Sends no Content-Length, like some proxies, so HTTP does not reveal a truncation."""

    def do_GET(self):
        _, _, _, run_id, *suffix = self.path.partition("?")[0].split("/")
        if suffix:
            self.send_frames(self.server.pages[run_id][0].join_frames())
        else:
            status = RunStatus(run_id, "finished", "alice", "1", 0.0, False)
            self.send_body(msgspec.json.encode(status), "identity")

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        pages, (*_, run_id, route) = self.server.pages, self.path.partition("?")[0].split("/")
        if route == "excerpt":
            request = msgspec.json.decode(body, type=ExcerptRequest)
            frames = list_excerpt_frames(request, pages[run_id], pages.get(request.base, []))
            self.send_frames(b"".join(frames))
        elif self.server.can_compare:
            request = msgspec.json.decode(body, type=ComparisonRequest)
            call = RenderComparison(request, [], [], {}, lacks_base_model=True)
            self.send_frames(render_call(call, pages[run_id], pages.get(request.base, [])).content)
        else:
            self.send_body(b'{"code":"not_found","message":"no route"}', "identity", 404)

    def send_frames(self, frames):
        self.send_body(self.server.mutate(frames), "zstd")

    def send_body(self, body, encoding, status=200):
        self.send_response_only(status)
        self.send_header("Content-Encoding", encoding)
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture
def run_report(pages, tmp_path, monkeypatch):
    """Return a function that runs `report` while `mutate` changes the frames of each reply."""
    output_path = tmp_path / "output"

    def run_report(arguments, mutate, can_compare=False):
        server.mutate, server.can_compare = mutate, can_compare
        exit_code = main([*arguments, f"--output={output_path}"])
        return exit_code, None if exit_code in ERROR_CODES else output_path.read_bytes()

    with http.server.HTTPServer(("127.0.0.1", 0), ReplyHandler) as server:
        server.pages = pages
        monkeypatch.setenv("RETRYCHECK_SERVER", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("RETRYCHECK_TOKEN", "token")
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield run_report
        server.shutdown()


def test_damaged_frames_give_an_error_or_the_right_output(run_report):
    rng = create_generator("frames")

    def damage_frames(frames):
        index = rng.randrange(len(frames))
        frame_start = frames.rfind(zstandard.FRAME_HEADER, 0, index + 4)
        flipped = frames[:index] + bytes([frames[index] ^ 1 << index % 8]) + frames[index + 1 :]
        mutated = mutate_frame(frames, rng)
        return rng.choice([frames, frames, frames[:index], frames[:frame_start], flipped, mutated])

    error_count = 0
    for arguments in ARGUMENTS:
        expected = run_report(arguments, bytes)
        assert expected[0] == ExitCode.DISPROVEN
        assert run_report(arguments, bytes, can_compare=True) == expected
        for index in range(MUTATION_COUNT // len(ARGUMENTS)):
            result = run_report(arguments, damage_frames, can_compare=index % 2)
            assert result == expected or result[0] in ERROR_CODES, arguments
            error_count += result != expected
    assert 0 < error_count < MUTATION_COUNT


def test_mutated_excerpts_are_refused_or_rendered(run_report):
    rng = create_generator("excerpts")

    def mutate_reply(frames):
        document = json.loads(decompress_frames(frames))
        match rng.randrange(4):
            case 0:
                mutate_json(document, rng)
            case 1:
                document["services"] = rng.choice([[], {}, ["orders", "absent"]])
            case 2 if report := document.get(rng.choice(["report", "base"])):
                member = report[rng.choice(["services", "obligations", "summary"])]
                member.pop(rng.choice(list(member)) if isinstance(member, dict) else -1)
        return zstandard.compress(json.dumps(document).encode().removesuffix(b"}}") + END_OF_REPORT)

    exit_codes = {
        run_report(rng.choice(ARGUMENTS), mutate_reply)[0] for _ in range(MUTATION_COUNT * 2)
    }
    assert {ExitCode.DISPROVEN, *ERROR_CODES} <= exit_codes


@pytest.mark.parametrize("member", ["outcome", "summary", "obligation_count", "output"])
@pytest.mark.parametrize("value", [None, [], 0.5])
def test_malformed_comparison_is_an_error(run_report, capsys, member, value):
    def replace_member(frame):
        document = json.loads(decompress_frames(frame)) | {member: value}
        return zstandard.compress(json.dumps(document).encode())

    arguments = ["report", "run", "--base=base"]
    assert run_report(arguments, replace_member, can_compare=True)[0] == ExitCode.SERVICE_FAILED
    assert "is not a comparison" in capsys.readouterr().err


def test_deeply_nested_excerpt_is_an_error(run_report):
    nested = zstandard.compress(b'{"services":[],"report":' + b"[" * 100_000 + b"}\n")
    assert run_report(["report", "run"], lambda _: nested)[0] == ExitCode.SERVICE_FAILED
