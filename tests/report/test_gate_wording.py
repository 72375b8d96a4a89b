"""Members and messages of a report that other tools or a reviewer rely on."""

import json

from retrycheck.report.formats import sarif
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


def test_key_that_gains_a_first_column_is_named_as_it_was():
    base = INBOX % ("event_id", "input.event_id")
    edit = INBOX % ("[consumer, event_id]", "[credit, input.event_id]")
    view = create_view(*(reports.render_files({"a.yaml": t.encode()}) for t in (edit, base)))
    (change,) = (item for item in view.comparison.changes if item.id == "table wallet.inbox")
    assert change.causes == ("`key` changed from [event_id] to [consumer, event_id]",)
