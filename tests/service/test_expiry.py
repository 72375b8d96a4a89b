"""The `expires` of an entry of `accept`: in a report, in the gate, and in every cache."""

import json

import pytest

from retrycheck.local import reports as cached_reports
from retrycheck.model import loader
from retrycheck.model.errors import InvalidModelError
from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.run import Pipeline
from retrycheck.report.view import create_view
from tests.support.api import Api
from tests.support.runs import render_model

OPERATION = """
externals: {mailer: {idempotency: none, once_per: step}}
services:
  mail:
    operations:
      send:
        request: {fields: {id: string}, identity: id}
        steps: [{call: mailer}]
        accept: [{requirement: idempotency, target: mailer, reason: Harmless, EXPIRY}]
"""
EXTERNAL = """
externals:
  psp: {idempotency: by_key, accept: [{reason: Reviewed, EXPIRY}]}
services:
  billing:
    operations:
      charge:
        request: {fields: {id: string}, identity: id}
        steps: [{call: psp, key: input.id}]
      charge_again:
        request: {fields: {order: string}, identity: order}
        steps: [{call: psp, key: [input.order, "'again'"]}]
"""
READ_DATE = """
import pathlib
from retrycheck.schema import dates
dates.get_current_date = pathlib.Path({path!r}).read_text
"""
MODELS = pytest.mark.parametrize("text", [OPERATION, EXTERNAL], ids=["operation", "external"])


def create_files(text, expiry):
    member = f", expires: {expiry}" if expiry else ""
    return {"model.yaml": text.replace(", EXPIRY", member).encode()}


@pytest.fixture
def set_date(monkeypatch):
    def set_date(date):
        for module in (loader, cached_reports):
            monkeypatch.setattr(module, "get_current_date", lambda: date)

    set_date("2030-01-01")
    return set_date


def render_files(files):
    return render_model(ModelLoader().load(files)).join_chunks()


@MODELS
def test_entry_holds_through_its_last_day_in_a_warm_pipeline(set_date, text):
    model_loader, pipeline, reports = ModelLoader(), Pipeline(), []
    for date in ("2030-03-31", "2030-04-01", "2030-03-30"):
        set_date(date)
        loaded = model_loader.load(create_files(text, "2030-03-31"))
        reports.append(json.loads(render_model(loaded, pipeline=pipeline).join_chunks()))
        assert reports[-1]["date"] == date
    assert [report["effective_summary"]["accepted"] for report in reports] == [1, 0, 1]
    assert [e["is_expired"] for e in reports[1]["unmatched_acceptances"]] == [True]
    assert (reports[1]["summary"], reports[1]["model_hash"]) == (
        reports[0]["summary"],
        reports[0]["model_hash"],
    )


def test_report_without_an_expiry_has_no_date():
    assert "date" not in json.loads(render_files(create_files(OPERATION, None)))


@MODELS
@pytest.mark.parametrize(
    ("base_expiry", "expiry", "outcome"),
    [
        ("2030-03-31", "2030-04-01", "unknown"),
        ("2030-03-31", None, "unknown"),
        ("2029-12-31", "2030-03-31", "unknown"),
        ("2030-03-31", "2030-03-30", "proven"),
        (None, "2030-03-31", "proven"),
        ("2029-12-31", "2029-12-31", "proven"),
    ],
)
def test_only_a_later_expiry_is_a_weakening(set_date, text, base_expiry, expiry, outcome):
    reports = (render_files(create_files(text, date)) for date in (expiry, base_expiry))
    assert create_view(*reports).outcome == outcome


@pytest.mark.parametrize("expiry", ["2030-02-30", "20300331", "soon", "[2030-03-31]"])
def test_invalid_date_is_an_error(expiry):
    with pytest.raises(InvalidModelError, match="is not a date"):
        ModelLoader().load(create_files(OPERATION, expiry))


def test_cache_of_check_keeps_a_report_only_for_its_date(set_date, tmp_path):
    report_json, path = render_files(create_files(OPERATION, "2030-03-31")), tmp_path / "a" / "b"
    cached_reports.write_report(path, report_json)
    assert cached_reports.read_report(path) == report_json
    set_date("2030-04-01")
    assert cached_reports.read_report(path) is None


def test_service_reuses_no_report_after_the_expiry_and_keeps_the_old_one(deployment, tmp_path):
    (date_path := tmp_path / "date").write_text("2030-03-31")
    server = deployment.start_server(prelude=READ_DATE.format(path=str(date_path)))
    deployment.start_workers(server)
    api, files = Api(server.url, deployment.token), create_files(OPERATION, "2030-03-31")
    first_id = api.submit(files)[1]["id"]
    first = api.get_report(first_id)[1]
    assert api.submit(files)[1]["state"] == "finished"
    date_path.write_text("2030-04-01")
    later = api.get_report(api.submit(files)[1]["id"])[1]
    assert [report["effective_summary"]["disproven"] for report in (first, later)] == [0, 1]
    assert api.get_report(first_id)[1] == first
