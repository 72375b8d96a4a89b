import pytest
import yaml

from retrycheck.report.formats.terminal import Terminal
from retrycheck.report.formats.text import render_text
from retrycheck.report.reading import InvalidReportError
from retrycheck.report.view import create_view
from tests.support.reports import (
    CORPUS_DIRECTORY,
    NO_REQUIREMENTS,
    ONLY_IDEMPOTENCY,
    compare_reports,
    edit_document,
    read_corpus_document,
    render_corpus_model,
    render_document,
    render_files,
)

MODEL = yaml.safe_load("""
topics:
  orders: {fields: {event_id: string, order_id: string, version: sequence}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps: [{call: psp, key: input.order_id, required: true}]
        requires: {idempotency: {key: order_id}, recoverability: guaranteed}
  shop:
    tables:
      orders: {key: order_id, columns: {version: int}, initial: present}
      logs: {key: order_id}
    operations:
      apply:
        subscribe: orders
        steps: &steps
          - update: orders
            key: input.order_id
            where: row.version < input.version
            set: {version: input.version}
        requires: {ordering: {key: order_id}, serialization: {key: order_id}}
      amend: {subscribe: orders, steps: *steps}
      log: {subscribe: orders, steps: [{insert: logs, key: input.order_id, on_conflict: ignore}]}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
""")
CHARGE = "services/billing/operations/charge"
APPLY = "services/shop/operations/apply"
SERIALIZATION = f"{APPLY}/requires/serialization"


def compare_edits(edits, base_edits=None, model=MODEL, **options):
    base = edit_document(model, base_edits or {})
    return compare_reports(
        render_document(base), render_document(edit_document(base, edits), **options)
    )


def list_weakenings(changes):
    return {key[0]: change.causes for key, change in changes.items() if key[1] == "weakened"}


@pytest.mark.parametrize("name", ["claim_never_expires", "cascade_consumer_duplicates"])
def test_shifted_lines_and_a_renamed_file_are_no_change(name):
    shifted = b"# a comment\n" * 7 + (CORPUS_DIRECTORY / f"{name}.yaml").read_bytes()
    assert compare_reports(render_corpus_model(name), render_files({"other.yaml": shifted})) == {}


def test_worse_verdict_names_the_edit_and_its_reverse_is_better():
    edit = f"{CHARGE}/steps/0/key"
    worse = compare_edits({edit: None})["billing.charge/idempotency", "worse"]
    assert (worse.base_verdict, worse.verdict, worse.is_regression) == ("proven", "disproven", True)
    assert worse.causes == ("operation billing.charge was edited",)
    changes = compare_edits({edit: "input.order_id"}, {edit: None})
    assert not changes["billing.charge/idempotency", "better"].is_regression


@pytest.mark.parametrize(
    ("value", "verdict", "cause"),
    [
        (None, "unknown", "was removed (it was at_least_once)"),
        ({"delivery": "best_effort"}, "disproven", "changed from at_least_once to best_effort"),
    ],
)
def test_worse_verdict_names_the_fact(value, verdict, cause):
    (change,) = compare_edits({"runtime/operations/billing.charge": value}).values()
    assert (change.id, change.verdict) == ("billing.charge/recoverability", verdict)
    assert change.causes == (f"runtime.operations.billing.charge.delivery {cause}",)


def test_worse_verdict_names_an_edited_external():
    changes = compare_edits({"externals/psp/idempotency": "none", f"{CHARGE}/steps/0/key": None})
    assert "external psp was edited" in changes["billing.charge/idempotency", "worse"].causes


def test_worse_verdict_names_an_edit_in_another_service():
    model = read_corpus_document("cascade_consumer_duplicates")
    book = "services/dispatch/operations/book"
    guard = {"externals/carrier/idempotency": "by_key", f"{book}/steps/0/key": "input.shipment_id"}
    changes = compare_edits({f"{book}/steps/0/key": None}, guard, model)
    assert changes["orders.ship/idempotency", "worse"].causes == (
        "operation dispatch.book was edited",
    )


def test_new_obligation_is_a_regression_only_if_it_is_not_proven():
    steps = [{"call": "psp"}]
    refund = {"subscribe": "orders", "steps": steps, "requires": ONLY_IDEMPOTENCY}
    edits = {"services/billing/operations/refund": refund, f"{APPLY}/requires/idempotency": True}
    changes = compare_edits(edits, {f"{APPLY}/requires/idempotency": False})
    assert {k: (c.is_regression, c.causes) for k, c in changes.items() if c.kind == "new"} == {
        ("billing.refund/idempotency", "new"): (True, ("operation billing.refund was added",)),
        ("shop.apply/idempotency", "new"): (False, ("the requirement was added",)),
    }
    assert "it opts out of recoverability" in list_weakenings(changes)["billing.refund"]


def test_removed_requirements_are_regressions():
    changes = compare_edits({f"{CHARGE}/requires/idempotency": False, APPLY: None})
    removals = [c for c in changes.values() if c.is_regression and c.kind == "removed"]
    causes = {(change.id, change.kind): change.causes for change in removals}
    assert causes.pop(("billing.charge/idempotency", "removed")) == ("the requirement was removed",)
    assert {("shop.apply/ordering", "removed"), ("shop.apply/idempotency", "removed")} <= {*causes}
    assert set(causes.values()) == {("operation shop.apply was removed",)}


@pytest.mark.parametrize(
    ("path", "base_value", "value", "cause"),
    [
        (f"{CHARGE}/requires/recoverability", "guaranteed", "resumable", "the level changed"),
        (f"{CHARGE}/requires/recoverability", "resumable", "atomic", "the level changed"),
        (f"{CHARGE}/requires/recoverability", "atomic", "resumable", "the level changed"),
        (f"{CHARGE}/requires/idempotency", {"key": "order_id"}, True, "the key changed"),
        (f"{CHARGE}/bounds", {"retries": 2}, {"retries": 1}, "bounds.retries was lowered"),
        ("bounds", {"inputs": 2}, {"inputs": 1}, "bounds.inputs was lowered from 2 to 1"),
        (f"{CHARGE}/steps/0/required", True, False, "`call: psp` is no longer required"),
        (f"{CHARGE}/steps/0/reconciles", False, True, "new `reconciles` mark on call: psp"),
        (f"{APPLY}/steps/0/bookkeeping", False, True, "new `bookkeeping` mark on update: orders"),
        ("services/shop/tables/orders/bookkeeping", False, True, "mark on table orders"),
        (f"{APPLY}/requires/ordering/key", "order_id", ["order_id", "version"], "the key changed"),
        (f"{APPLY}/requires/ordering/order", "produced", "published", "`order` changed"),
        (f"{SERIALIZATION}/with", ["amend", "log"], ["amend"], "no longer includes shop.log"),
        (f"{SERIALIZATION}/key", "event_id", "order_id", "the key changed"),
        (SERIALIZATION, {"key": "order_id"}, {"key": "order_id", "with": []}, "new `with: []`"),
        (SERIALIZATION, {"key": "order_id"}, {"key": "order_id", "with": "log"}, "lists only"),
        (SERIALIZATION, {"key": "order_id", "with": "log"}, {"key": "order_id"}, "shop.log"),
    ],
)
def test_weakening_is_a_regression(path, base_value, value, cause):
    changes = compare_edits({path: value}, {path: base_value})
    weakenings = [change for change in changes.values() if change.kind == "weakened"]
    assert weakenings
    for change in weakenings:
        assert change.is_regression
        assert cause in "; ".join(change.causes)


@pytest.mark.parametrize(
    ("path", "base_value", "value"),
    [
        (f"{CHARGE}/requires/recoverability", "atomic", "guaranteed"),
        (f"{CHARGE}/bounds", {"retries": 1}, {"retries": 2}),
        (f"{CHARGE}/steps/0/reconciles", True, False),
        (f"{APPLY}/requires/ordering/key", ["order_id", "version"], "order_id"),
        (f"{APPLY}/requires/ordering/order", "published", "produced"),
        (f"{SERIALIZATION}/with", [], ["amend"]),
        (SERIALIZATION, {"key": "order_id", "with": "amend"}, {"key": "order_id"}),
    ],
)
def test_strengthening_is_no_weakening(path, base_value, value):
    assert list_weakenings(compare_edits({path: value}, {path: base_value})) == {}


def test_second_mark_with_the_same_subject_is_new():
    marked = {"call": "psp", "bookkeeping": True}
    steps = f"{CHARGE}/steps"
    changes = compare_edits({steps: [marked, dict(marked)]}, {steps: [marked, {"call": "psp"}]})
    assert len(list_weakenings(changes)["billing.charge"]) == 1


def test_mark_that_moves_to_another_step_is_new_but_an_edited_step_keeps_its_mark():
    charge, log = {"call": "psp", "key": "input.order_id"}, {"call": "psp"}
    steps, mark = f"{CHARGE}/steps", {"bookkeeping": True}
    base_edits = {steps: [charge, log | mark]}
    assert "billing.charge" in list_weakenings(
        compare_edits({steps: [charge | mark, log]}, base_edits)
    )
    edited_log = log | mark | {"values": {"order": "input.order_id"}}
    assert list_weakenings(compare_edits({steps: [edited_log, charge]}, base_edits)) == {}


def test_mark_of_an_operation_without_requirements_counts_where_it_is_read():
    edits = {"services/shop/tables/logs/bookkeeping": True}
    opt_out = {"services/shop/operations/log/requires": NO_REQUIREMENTS}
    assert list_weakenings(compare_edits(edits, opt_out)).keys() == {"shop.log"}
    assert compare_edits(edits, opt_out, select=("billing.*",)) == {}
    joined = opt_out | {f"{SERIALIZATION}/with": ["log"]}
    assert "shop.log" in list_weakenings(compare_edits(edits, joined, select=("shop.apply/*",)))


def test_selection_hides_only_the_changes_outside_it():
    edits = {f"{CHARGE}/requires/idempotency": None, f"{APPLY}/requires/ordering": None}
    assert compare_edits({}, select=("billing.*",)) == {}
    assert compare_edits(edits, select=("*/ordering",)).keys() == {
        ("shop.apply/ordering", "removed")
    }


@pytest.mark.parametrize("select", [(), ("*/idempotency",), ("billing.*", "shop.*")])
def test_base_with_a_narrower_selection_is_refused(select):
    base_json = render_document(MODEL, select=("billing.*",))
    assert compare_reports(base_json, render_document(MODEL, select=("billing.charge/*",))) == {}
    with pytest.raises(InvalidReportError, match=r"the base selected only 'billing\.\*'"):
        compare_reports(base_json, render_document(MODEL, select=select))


def test_changed_fact_is_listed_with_its_proofs_and_is_no_regression():
    fact = "runtime/operations/billing.charge"
    base_json = render_document(edit_document(MODEL, {fact: None}))
    view = create_view(render_document(MODEL), base_json)
    assert view.comparison.regressions == []
    (change,) = view.comparison.facts
    assert change.path == ("operations", "billing.charge", "delivery")
    assert (change.base_value, change.value) == (None, "at_least_once")
    assert change.proofs == ("billing.charge/recoverability",)
    assert b"is new, and is consumed by 1 proof" in render_text(view, Terminal(width=200))
    edited = edit_document(MODEL, {f"{CHARGE}/steps/0/values": {"id": "input.order_id"}})
    assert create_view(render_document(edited), render_document(MODEL)).comparison.facts == ()
