"""Members and messages of a report that other tools or a reviewer rely on."""

import json
from xml.etree.ElementTree import fromstring

from retrycheck.report.formats import junit, sarif
from retrycheck.report.formats.dispatch import render_output
from retrycheck.report.formats.terminal import Terminal
from retrycheck.report.settings import ViewSettings
from retrycheck.report.view import create_view
from tests.support import reports

SENDERS = b"""
externals:
  mail: {idempotency: none, once_per: step}
  payments: {idempotency: none, once_per: step}
services:
  billing:
    operations:
      charge: {request: {fields: {id: string}, identity: id}, steps: {call: payments}}
      send:
        request: {fields: {id: string}, identity: id}
        steps: {call: mail}
        accept: [{requirement: idempotency, target: mail, reason: A second mail is harmless}]
"""
INBOX = """
services:
  wallet:
    tables: {inbox: {key: %s, initial: absent}}
    operations:
      credit:
        request: {fields: {event_id: string}, identity: event_id}
        steps: [{insert: inbox, key: %s, on_conflict: ignore}]
"""


def test_sarif_has_suppressions_on_every_result_if_one_is_accepted():
    view = create_view(reports.render_files({"a.yaml": SENDERS}), None)
    (run,) = json.loads(sarif.render_report(view))["runs"]
    assert {len(result["suppressions"]) for result in run["results"]} == {0, 1}


def test_junit_has_notices_and_reasons_where_gitlab_reads_them():
    settings = ViewSettings(notices=("A component is pending.",))
    view = create_view(reports.render_files({"a.yaml": SENDERS}), None, settings)
    root = fromstring(junit.render_report(view))
    assert "A second mail" in "".join(root.find(".//skipped/..").itertext())
    assert all(item.text == item.get("message") for item in root.iter("skipped"))
    assert "A component is pending." in [
        item.text for item in root.iterfind(".//testcase/system-out")
    ]


def test_long_name_keeps_the_columns_of_a_counterexample_aligned():
    name = b"payments_" * 7
    report_json = reports.render_files(
        {"a.yaml": SENDERS.replace(b"payments", name)}, select=("*.charge/i*",)
    )
    output = render_output(create_view(report_json, None), "text", Terminal(), is_verbose=False)
    rows = [line for line in b"".join(output.blocks).splitlines() if line.count(b" |") == 2]
    assert any(name in row.rpartition(b"|")[0] for row in rows)
    assert len({row.rindex(b"|") for row in rows}) == 1


def test_key_that_gains_a_first_column_is_named_as_it_was():
    base = INBOX % ("event_id", "input.event_id")
    edit = INBOX % ("[consumer, event_id]", "[credit, input.event_id]")
    view = create_view(*(reports.render_files({"a.yaml": t.encode()}) for t in (edit, base)))
    (change,) = (item for item in view.comparison.changes if item.id == "table wallet.inbox")
    assert change.causes == ("`key` changed from [event_id] to [consumer, event_id]",)
