"""The server compares and renders a gate. test_excerpts.py checks the output of every format."""

import copy
import json
import re
import subprocess
import sys

import psutil
import pytest
import zstandard

from retrycheck.cli import output
from retrycheck.cli.main import main
from retrycheck.client.errors import RefusalError
from retrycheck.client.transport import Request, Transport
from retrycheck.model.loader import ModelLoader
from retrycheck.report.build import render_fault_report
from retrycheck.report.chunks import index_chunk
from retrycheck.report.comparison.compare import compare_reports
from retrycheck.report.reading import LazyReport
from retrycheck.schema.options import RunOptions
from retrycheck.service.renderer.reports import open_stored_reports, outline_page
from retrycheck.service.report_cache import Chunk, Page
from tests.support.blocked_models import create_blocked_document
from tests.support.cluster import LocalCluster, get_metric, is_running, wait_until
from tests.support.runs import render_model

DOCUMENT = create_blocked_document(sender_count=12, receiver_count=12)


def encode_files(document):
    return {"model.json": json.dumps(document, indent=1).encode()}


def add_send(document):
    document = copy.deepcopy(document)
    document["topics"]["audits"] = document["topics"]["events"]
    steps = document["services"]["receiver5"]["operations"]["add"]["steps"]
    steps.append({"publish": "audits", "values": {"id": "input.id"}})
    return document


def create_pages(report):
    chunks = (
        Chunk(chunk.digest, zstandard.compress(chunk.content), index_chunk(chunk.content))
        for chunk in report.chunks
    )
    return [Page(chunk.digest, [chunk]) for chunk in chunks]


@pytest.fixture(scope="module")
def own_cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture
def gate_arguments(own_cluster, tmp_path, monkeypatch):
    """Those of a `submit` whose run and base have both ended."""
    for name, value in own_cluster.get_environment().items():
        monkeypatch.setenv(name, value)
    (tmp_path / "model.json").write_bytes(encode_files(add_send(DOCUMENT))["model.json"])
    with own_cluster.create_client() as client:
        base_id = client.submit_run(encode_files(DOCUMENT), deadline_seconds=3600).id
        client.wait_for_run(base_id)
    arguments = ["submit", str(tmp_path / "model.json"), "--base", base_id]
    assert main([*arguments, "--deadline=3600"]) in (1, 3)
    return arguments


def find_renderer(cluster):
    children = psutil.Process(cluster.get_pids("server")[0]).children()
    (renderer,) = (c for c in children if "retrycheck.service.renderer.process" in c.cmdline())
    return renderer


def test_gate_of_a_new_send_downloads_no_report_and_imports_no_decoder(own_cluster, gate_arguments):
    def count_downloads():
        routes = ("get_report", "get_excerpt")
        return [
            get_metric(own_cluster.url, "retrycheck_http_requests_total", route=r) for r in routes
        ]

    earlier_counts = count_downloads()
    command = [sys.executable, "-X", "importtime", "-m", "retrycheck", *gate_arguments]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert "receiver5.add" in result.stdout
    assert count_downloads() == earlier_counts
    assert get_metric(own_cluster.url, "retrycheck_http_requests_total", route="get_comparison") > 1
    assert "retrycheck.client.runs" in result.stderr
    assert "msgspec" not in result.stderr


def test_deadline_covers_the_comparison(own_cluster, gate_arguments, monkeypatch, capsys):
    expected_code, expected_output = main(gate_arguments), capsys.readouterr().out
    monkeypatch.setattr(output, "MIN_COMPARISON_SECONDS", 0)
    renderer = find_renderer(own_cluster)
    renderer.suspend()
    try:
        assert main([*gate_arguments, "--deadline=0.001"]) == 4
    finally:
        renderer.resume()
    message = capsys.readouterr().err
    assert "the deadline passed during the comparison" in message
    hinted_arguments = re.search("`retrycheck (report .*)`", message)[1].split()
    assert main(hinted_arguments) == expected_code
    assert capsys.readouterr().out.splitlines()[-1] == expected_output.splitlines()[-1]


def test_killed_renderer_is_replaced(own_cluster, gate_arguments, capsys):
    capsys.readouterr()
    expected = main(gate_arguments), capsys.readouterr().out
    renderer = find_renderer(own_cluster)
    renderer.kill()
    wait_until(lambda: not is_running(renderer))
    assert (main(gate_arguments), capsys.readouterr().out) == expected


@pytest.mark.parametrize("members", [{"format": "html"}, {"width": 0}, {"base": 1}, {"other": 1}])
def test_invalid_request_is_refused(own_cluster, gate_arguments, members):
    base_id = gate_arguments[-1]
    body = json.dumps({"base": base_id} | members).encode()
    transport = Transport(own_cluster.urls, own_cluster.token)
    with pytest.raises(RefusalError, match="invalid request body"):
        transport.send_request(Request("POST", f"/v1/runs/{base_id}/comparison", body=body))
    transport.close()


def test_outline_of_the_pages_is_that_of_the_whole_report():
    report = render_model(ModelLoader().load(encode_files(DOCUMENT)))
    pages = create_pages(report)
    stored, _ = open_stored_reports(pages, pages)
    assert stored.model_outline == LazyReport(report.join_chunks()).model_outline
    assert len(stored.model_outline.operations) == 24
    assert outline_page(pages[-2]) is outline_page(pages[-2])


def test_run_without_a_plan_is_compared_without_the_services_of_its_base():
    loaded = ModelLoader().load(encode_files(DOCUMENT))
    reports = render_fault_report(loaded, RunOptions(), "Fault."), render_model(loaded)
    report, base = open_stored_reports(*map(create_pages, reports))
    assert [change.kind for change in compare_reports(base, report).changes] == ["incomplete"]
    assert len(base.encoded_services) == 1
