"""`report` gives the same output from excerpts as from whole reports, in every format."""

import argparse
import itertools
import json
import random
import sys

import pytest
import yaml

from benchmarks.company import EDIT_KINDS, generate_company, iter_edits
from retrycheck.cli import output
from retrycheck.cli.destinations import add_output_arguments
from retrycheck.cli.exits import CommandError
from retrycheck.cli.main import main
from retrycheck.cli.output import ReportWriter
from retrycheck.client.protocol import ExcerptRequest
from retrycheck.client.service import ServiceClient
from retrycheck.model.loader import ModelLoader
from retrycheck.report.build import render_fault_report
from retrycheck.report.chunks import index_chunk
from retrycheck.schema.options import RunOptions
from tests.promises.excerpt_checks import list_excerpt_errors
from tests.support.blocked_models import EDITS as BLOCKER_EDITS
from tests.support.blocked_models import create_blocked_document
from tests.support.reports import create_charge_document, edit_document, read_corpus_document
from tests.support.runs import render_model

FORMATS = ("text", "json", "sarif", "junit", "github", "markdown", "html")
# The differences, cited services of each report, the unproven services, and the whole report.
MAX_DOWNLOAD_COUNT = 5
OUTPUT_OPTIONS = [*([f"--format={name}"] for name in FORMATS), ["--verbose"]]

MODEL = yaml.safe_load("""
topics:
  orders: {fields: {event_id: string, order_id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  audit: &charging
    operations:
      charge:
        subscribe: orders
        steps: [{call: psp, key: input.order_id, required: true}]
        requires: {idempotency: {key: order_id}, recoverability: resumable}
  billing: *charging
  billing-eu: *charging
  logging:
    tables:
      logs: {key: order_id}
    operations:
      log: {subscribe: orders, steps: [{insert: logs, key: input.order_id, on_conflict: ignore}]}
  shipping: *charging
""")
# The round trip through JSON separates the aliases.
MODEL = json.loads(json.dumps(MODEL))
CHARGE = "services/billing/operations/charge"
EDITS = [
    {f"{CHARGE}/steps/0/key": None},
    {f"{CHARGE}/steps/0/reconciles": True},
    {f"{CHARGE}/steps/0/required": False},
    {f"{CHARGE}/requires/idempotency": True},
    {f"{CHARGE}/requires": None},
    {"services/logging/tables/logs/bookkeeping": True},
    {"services/audit": None},
    {"services/billing-eu": None},
    {"services/shipping": None},
    {f"services/{name}": None for name in ("audit", "billing", "billing-eu", "shipping")},
    {"externals/psp/idempotency": "none"},
    {"bounds": {"inputs": 1}},
]


def split_document(document):
    """Return a file for each service, so that an edit moves no line of another service."""
    common = {key: value for key, value in document.items() if key != "services"}
    parts = {f"service-{k}": {"services": {k: v}} for k, v in document["services"].items()}
    return {f"{k}.yaml": yaml.safe_dump(v).encode() for k, v in {"common": common, **parts}.items()}


class Runs:
    def __init__(self, client, output_path, capsys):
        self.client, self._output_path, self._capsys = client, output_path, capsys
        self.exit_codes = set()
        self.request_bodies = []

    def submit_files(self, files, **options):
        run_id = self.client.submit_run(files, RunOptions(**options), deadline_seconds=3600).id
        self.client.wait_for_run(run_id)
        return run_id

    def submit_document(self, document, **options):
        return self.submit_files(split_document(document), **options)

    def check_outputs(self, run_id, base_id=None):
        contents = [self.client.wait_for_report(item) for item in (run_id, base_id) if item]
        base_options = ["--base", base_id] if base_id else []
        self._check_excerpt(run_id, base_id, contents)
        for options in OUTPUT_OPTIONS:
            options = [*options, "--output", str(self._output_path)]
            expected = self._collect_result(self._write_whole_report(options, contents))
            earlier_count = len(self.request_bodies)
            actual = self._collect_result(main(["report", run_id, *base_options, *options]))
            assert actual == expected, options
            assert len(self.request_bodies) - earlier_count <= MAX_DOWNLOAD_COUNT, options
            self.exit_codes.add(actual[0])

    def _check_excerpt(self, run_id, base_id, contents):
        excerpt = self.client.wait_for_excerpt(run_id, ExcerptRequest(base=base_id))
        reports = dict(zip(("report", "base"), map(json.loads, contents), strict=False))
        members = {member: json.loads(bytes(getattr(excerpt, member))) for member in reports}
        assert not list(list_excerpt_errors({}, members | {"services": excerpt.services}, reports))

    def _write_whole_report(self, options, contents):
        parser = argparse.ArgumentParser()
        add_output_arguments(parser)
        writer = ReportWriter(parser.parse_args(options))
        if contents[1:]:
            writer.note_missing_base_model()
        try:
            return writer.write_report(*contents)
        except CommandError as error:
            print(error, file=sys.stderr)
            return error.exit_code

    def _collect_result(self, exit_code):
        content = self._output_path.read_bytes() if self._output_path.exists() else None
        self._output_path.unlink(missing_ok=True)
        lines = self._capsys.readouterr().err.splitlines()
        return exit_code, content, [line for line in lines if not line.startswith("retrying: ")]


@pytest.fixture
def runs(cluster, tmp_path, monkeypatch, capsys):
    for name, value in cluster.get_environment().items():
        monkeypatch.setenv(name, value)
    wait_for_content = ServiceClient._wait_for_content

    def record_request(client, run_id, method, name, body=b""):
        runs.request_bodies.append(body)
        return wait_for_content(client, run_id, method, name, body)

    monkeypatch.setattr(ServiceClient, "_wait_for_content", record_request)
    monkeypatch.setattr(output, "get_page_url", lambda *_: None)
    with cluster.create_client() as client:
        runs = Runs(client, tmp_path / "output", capsys)
        yield runs


def test_generated_edits_of_a_company(runs):
    company = generate_company(seed=3, scale=0.03, wide_share=0)
    base_id = runs.submit_files(company.files)
    runs.check_outputs(base_id)
    run_ids = []
    for kind in EDIT_KINDS:
        for edit in itertools.islice(iter_edits(company, 3, {kind: 1}), 1):
            run_ids.append(runs.submit_files(company.files | edit.changed_files))
            runs.check_outputs(run_ids[-1], base_id)
    random.Random(3).shuffle(run_ids)
    for run_id, other_id in itertools.pairwise(run_ids):
        runs.check_outputs(run_id, other_id)
    assert runs.exit_codes == {0, 1, 3}


@pytest.mark.parametrize("edits", EDITS, ids=lambda edits: " ".join(edits))
def test_edit_and_its_reverse(runs, edits):
    base_id, run_id = map(runs.submit_document, (MODEL, edit_document(MODEL, edits)))
    runs.check_outputs(run_id)
    runs.check_outputs(run_id, base_id)
    runs.check_outputs(base_id, run_id)
    assert runs.exit_codes - {0}


@pytest.mark.parametrize(
    "select", [("billing.*",), ("*/recoverability",), ("shipping.*", "absent.*"), ("*",)]
)
def test_selection(runs, select):
    edited = edit_document(MODEL, EDITS[0] | EDITS[1] | EDITS[5])
    base_id, run_id = runs.submit_document(MODEL), runs.submit_document(edited, select=select)
    runs.check_outputs(run_id)
    runs.check_outputs(run_id, base_id)
    runs.check_outputs(base_id, run_id)
    runs.check_outputs(run_id, runs.submit_document(MODEL, select=select))


def test_cause_that_cites_an_unchanged_service_is_fetched(runs):
    document = read_corpus_document("cascade_consumer_duplicates")
    document["services"]["accounts"] = create_charge_document(["proven"])["services"]["service0000"]
    document["topics"]["events"] = {"fields": {"id": "string"}, "identity": "id"}
    document["externals"]["psp"] = {"idempotency": "none", "once_per": "step"}
    # The check of `dispatch` blocks this publisher in both reports, so its service is unchanged.
    document["services"]["returns"] = json.loads(json.dumps(document["services"]["orders"]))
    ship = "services/orders/operations/ship"
    base = edit_document(document, {f"{ship}/steps/0/bookkeeping": True})
    base_id, run_id = runs.submit_document(base), runs.submit_document(document)
    runs.check_outputs(run_id, base_id)
    assert b'{"services":["dispatch"]}' in runs.request_bodies


def test_excerpt_has_only_the_first_and_the_selected_services(runs):
    verdicts = ["proven"] * 200
    base_id = runs.submit_document(create_charge_document([*verdicts[:150], "unknown"]))
    verdicts[150], verdicts[70] = "unknown", "disproven"
    run_id = runs.submit_document(create_charge_document(verdicts[:151]))
    for request, numbers in [
        (ExcerptRequest(base=base_id), [0, 70]),
        (ExcerptRequest(services=["service0005"]), [0, 5]),
        (ExcerptRequest(include_unproven=True), [0, 70, 150]),
    ]:
        excerpt = runs.client.wait_for_excerpt(run_id, request)
        report, names = json.loads(bytes(excerpt.report)), [f"service{n:04}" for n in numbers]
        assert excerpt.services == list(report["services"]) == names
        assert [item["id"].partition(".")[0] for item in report["obligations"]] == names
    runs.check_outputs(run_id)
    runs.check_outputs(run_id, base_id)


def test_chunk_of_a_fault_report_is_in_every_excerpt():
    report = render_fault_report(ModelLoader().load(split_document(MODEL)), RunOptions(), "Fault.")
    indexes = [index_chunk(chunk.content) for chunk in report.chunks]
    assert not any(index.is_optional for index in indexes)
    services = {name for index in indexes for name in index.unproven_services}
    assert services == MODEL["services"].keys()


def create_exposed_document(receiver_count, total=0):
    """One sender has a known duplicate, which reaches every receiver."""
    insert = {"insert": "rows", "key": "input.event_id", "on_conflict": "ignore"}
    services = {
        f"receiver{index:03}": {
            "tables": {"rows": {"key": "event_id", "columns": {"total": "int"}}},
            "operations": {
                "receive": {"subscribe": "payments", "steps": [insert | {"values": {"total": 0}}]}
            },
        }
        for index in range(receiver_count)
    }
    publish = {"publish": "payments", "values": {"event_id": "fresh()"}}
    services["sender"] = {"operations": {"send": {"subscribe": "orders", "steps": [publish]}}}
    services["unrelated"] = {
        "tables": {"rows": {"key": "event_id", "columns": {"total": "int"}}},
        "operations": {
            "put": {
                "request": {"fields": {"event_id": "string"}, "identity": "event_id"},
                "steps": [insert | {"values": {"total": total}}],
            }
        },
    }
    topic = {"fields": {"event_id": "string"}, "identity": "event_id"}
    return {
        "topics": {"orders": topic, "payments": topic},
        "services": services,
        "runtime": {"operations": {"sender.send": {"delivery": "at_least_once"}}},
    }


def test_excerpt_omits_the_exposed_steps_that_an_edit_leaves_unchanged(runs):
    base_id, run_id = (runs.submit_document(create_exposed_document(60, n)) for n in (0, 1))
    assert (
        len(json.loads(runs.client.wait_for_report(run_id))["exposed_steps"]["topic payments"])
        == 60
    )
    excerpt = runs.client.wait_for_excerpt(run_id, ExcerptRequest(base=base_id))
    for report in (excerpt.report, excerpt.base):
        assert len(json.loads(bytes(report))["exposed_steps"]["topic payments"]) < 20
    runs.check_outputs(run_id, base_id)


def test_excerpt_has_the_exposed_steps_that_an_edit_adds(runs):
    document = create_exposed_document(60)
    base_id = runs.submit_document(document)
    steps = document["services"]["receiver040"]["operations"]["receive"]["steps"]
    steps.append({"update": "rows", "key": "input.event_id", "set": {"total": 1}})
    run_id = runs.submit_document(document)
    excerpt = runs.client.wait_for_excerpt(run_id, ExcerptRequest(base=base_id))
    exposed = json.loads(bytes(excerpt.report))["exposed_steps"]["topic payments"]
    assert len(exposed["receiver040.receive"]) == 2
    runs.check_outputs(run_id, base_id)
    assert runs.exit_codes - {0}


def test_equal_steps_in_another_member_count_as_changed(runs):
    document = create_exposed_document(30)
    run_id = runs.submit_document(document)
    document["services"]["sender"]["operations"]["send"]["steps"][0]["bookkeeping"] = True
    request = ExcerptRequest(base=runs.submit_document(document))
    excerpt = runs.client.wait_for_excerpt(run_id, request)
    assert len(json.loads(bytes(excerpt.report))["exposed_steps"]["topic payments"]) == 30
    assert len(json.loads(bytes(excerpt.base))["exempt_steps"]["topic payments"]) > 30


def test_edit_adds_as_many_bytes_beside_many_receivers_as_beside_few():
    def count_new_bytes(receiver_count):
        documents = (create_exposed_document(receiver_count, total) for total in (0, 1))
        base, report = (render_model(ModelLoader().load(split_document(d))) for d in documents)
        return sum(len(chunk.content) for chunk in set(report.chunks) - set(base.chunks))

    assert count_new_bytes(60) < count_new_bytes(4) + 100


def test_excerpt_has_the_blocker_sets_that_its_obligations_cite(runs):
    document = create_blocked_document(sender_count=2, receiver_count=12)
    base_id = runs.submit_document(document)
    for services, set_count in (([], 0), (["sender1"], 1)):
        excerpt = runs.client.wait_for_excerpt(base_id, ExcerptRequest(services=services))
        assert len(json.loads(bytes(excerpt.report))["blocker_sets"]) == set_count
    BLOCKER_EDITS["new finding"](document["services"])
    run_id = runs.submit_document(document)
    runs.check_outputs(run_id)
    runs.check_outputs(run_id, base_id)
