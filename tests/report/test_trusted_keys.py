"""The gate shows a new `renamed_from`, `duplicate_records: excluded` or unique index."""

import pytest
from msgspec.structs import replace

from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.run import Pipeline
from retrycheck.report.comparison.compare import compare_reports
from retrycheck.report.comparison.policy import compare_under_policy
from retrycheck.report.excerpts import open_excerpts
from retrycheck.report.settings import ViewSettings
from retrycheck.schema.policy import Approval, Policy, RunPolicy
from tests.support.runs import render_model

BILLING = """
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  billing:
    tables:
      payments: {key: order_id}
    operations:
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id}
          - {insert: payments, key: input.order_id, on_conflict: ignore}
"""
NEW_EXTERNAL = BILLING.replace("psp", "stripe").replace("step}", "step, renamed_from: psp}")
NEW_TABLE = BILLING.replace("payments", "charges").replace(
    "{key: order_id}", "{key: order_id, renamed_from: payments}"
)
MOVED_TABLE = NEW_TABLE.replace("billing", "ledger").replace("payments", "billing.payments")
RATING = """
topics:
  scans: {fields: {scan_id: string}, identity: scan_id}
  fees: {fields: {fee_id: string}, identity: fee_id}
services:
  rating:
    operations:
      rate:
        subscribe: {topic: scans, transactional: true}
        steps: {publish: fees, values: {fee_id: fresh()}}
runtime: {operations: {rating.rate: {delivery: at_least_once}}}
"""
EXCLUDED = RATING.replace("identity: scan_id", "identity: scan_id, duplicate_records: excluded")
GENERATED_KEY = BILLING.replace(
    "{key: order_id}", "{key: id, columns: {order_id: string}}"
).replace(
    "key: input.order_id, on_conflict",
    "key: fresh(), values: {order_id: input.order_id}, on_conflict",
)
INDEXED = GENERATED_KEY.replace("{key: id,", "{key: id, unique_indexes: {by_order: order_id},")


def open_reports(base_text, text):
    loader, pipeline = ModelLoader(), Pipeline()
    base_model = loader.load({"model.yaml": base_text.encode()}, True)
    base = render_model(base_model, pipeline=pipeline, is_base=True)
    report = render_model(loader.load({"model.yaml": text.encode()}), pipeline=pipeline)
    return open_excerpts([base, report])


def list_changes(comparison):
    changes = (change for change in comparison.changes if change.kind in ("declared", "weakened"))
    return [(change.id, change.kind, change.is_regression) for change in changes]


@pytest.mark.parametrize(
    ("text", "key"),
    [
        (NEW_EXTERNAL, "external stripe"),
        (NEW_TABLE, "table billing.charges"),
        (NEW_TABLE.replace("billing", "ledger"), "table ledger.charges"),
        (MOVED_TABLE, "table ledger.charges"),
    ],
    ids=["external", "table", "renamed_service", "moved_table"],
)
def test_new_renamed_from_is_listed_and_needs_an_approval_under_a_policy(text, key):
    reports = open_reports(BILLING, text)
    assert list_changes(compare_reports(*reports)) == [(key, "declared", False)]
    run = RunPolicy("run", Policy(weakening_approvers=("review",)), "2030-01-01")
    settings = ViewSettings(allow_weakened=True)
    comparison, regressions = compare_under_policy(*reports, run, settings)
    assert list_changes(comparison) == [(key, "weakened", True)]
    approval = Approval("review", "run", 0, tuple(item.id for item in regressions))
    comparison, _ = compare_under_policy(*reports, replace(run, approvals=(approval,)), settings)
    assert list_changes(comparison) == [(key, "weakened", False)]


@pytest.mark.parametrize("text", [NEW_EXTERNAL, NEW_TABLE, MOVED_TABLE])
@pytest.mark.parametrize(("old_name", "name"), [("charge:", "pay:"), ("billing:", "accounts:")])
def test_renamed_from_of_the_base_is_not_listed_again(text, old_name, name):
    assert list_changes(compare_reports(*open_reports(text, text.replace(old_name, name)))) == []


def test_new_exclusion_of_duplicate_records_is_a_weakening():
    # The verdicts are drawn from keys that include the checker's version, so they can differ too.
    regressions = compare_reports(*open_reports(RATING, EXCLUDED)).regressions
    (change,) = (change for change in regressions if change.id == "rating.rate")
    assert (change.id, change.kind) == ("rating.rate", "weakened")
    assert "`duplicate_records: excluded`" in change.causes[0]


def test_new_unique_index_is_a_weakening():
    comparison = compare_reports(*open_reports(GENERATED_KEY, INDEXED))
    (change,) = (change for change in comparison.changes if change.id == "table billing.payments")
    assert (change.kind, change.is_regression) == ("weakened", True)
    assert "`unique_indexes` has a new index" in change.causes[0]


def test_renamed_unique_index_is_no_weakening():
    reports = open_reports(INDEXED, INDEXED.replace("by_order", "by_id"))
    assert list_changes(compare_reports(*reports)) == []


def test_exclusion_of_the_base_is_no_weakening_after_a_rename():
    reports = open_reports(EXCLUDED, EXCLUDED.replace("scans", "reads"))
    assert compare_reports(*reports).regressions == []
