import pytest

from retrycheck.report.comparison.compare import compare_reports
from retrycheck.report.reading import LazyReport
from tests.support.intent_models import (
    BY_ORDER,
    CALL,
    CHARGE,
    FLOW,
    PER_STEP,
    build_files,
    create_publisher,
    create_service,
)
from tests.support.reports import (
    FORMATS,
    render_files,
    write_report,
)

SECOND_CALL = create_service("{call: psp, key: input.order_id}")
NO_CALL = {f"{CHARGE}/steps": "[]"}
ACCEPT = {"externals/psp/accept": "{reason: r}"}
OPEN = {"topics/orders/open": "true"}
PUBLISHER = create_publisher("input.order_id")
COUNTED_CALL = create_service("{call: psp, key: input.id, counts: {sale.paid: input.order_id}}")
RENAMED_FIELD = {
    "topics/orders/fields": "{event_id: string, reference: string, amount: int}",
    f"{CALL}/key": "input.reference",
}
RENAMED_EXTERNAL = {"externals": "{bank: {idempotency: by_key}}", f"{CALL}/call": "bank"}
# The edits of the base and of the report, and the kinds of the changes. A regression has a `!`.
CASES = {
    "new call": ([], [SECOND_CALL], "worse!"),
    "first call": ([NO_CALL], [], "new!"),
    "other key": ([], [{f"{CALL}/key": "input.event_id"}], "worse!"),
    "call replaced": ([], [NO_CALL, create_service("{call: psp, key: input.id}")], "worse!"),
    "call moves down": (
        [],
        [{f"{CHARGE}/steps": "[{let: {k: input.order_id}}, {call: psp, key: k}]"}],
        "",
    ),
    "call moves to another service": ([], [NO_CALL, SECOND_CALL], ""),
    "further value": ([], [{f"{CALL}/values": "{amount: input.amount}"}], ""),
    "generated key repaired": ([{f"{CALL}/key": "fresh()"}], [], ""),
    "field renamed": ([], [RENAMED_FIELD], ""),
    "external renamed": ([], [RENAMED_EXTERNAL], ""),
    "call removed": ([SECOND_CALL], [], "better"),
    "last call removed": ([], [NO_CALL], ""),
    "first names": ([], [BY_ORDER], "better"),
    "first names show a bug": ([], [BY_ORDER, {"externals/psp/once_per": "amount"}], "worse!"),
    "new call with its own values": (
        [BY_ORDER],
        [BY_ORDER, create_service("{call: psp, key: input.id, counts: {psp: input.id}}")],
        "weakened!",
    ),
    "first step": ([], [PER_STEP], "declared"),
    "step becomes names": ([PER_STEP], [BY_ORDER], "new"),
    "step removed": ([PER_STEP], [], "new! weakened!"),
    "names become step": ([BY_ORDER], [PER_STEP], "removed! weakened!"),
    "names removed": ([BY_ORDER], [], "weakened! worse!"),
    "other names": ([BY_ORDER], [{"externals/psp/once_per": "event_id"}], "weakened!"),
    "renamed external trusts steps": (
        [BY_ORDER],
        [RENAMED_EXTERNAL, {"externals/bank/once_per": "step"}],
        "removed! weakened!",
    ),
    "second call with the key": ([BY_ORDER], [BY_ORDER, SECOND_CALL], ""),
    "second call with another key": (
        [BY_ORDER],
        [BY_ORDER, create_service("{call: psp, key: input.id}")],
        "worse!",
    ),
    "name takes another value": (
        [BY_ORDER],
        [BY_ORDER, {CALL: "{call: psp, key: input.event_id, counts: {psp: input.event_id}}"}],
        "weakened!",
    ),
    "new accept": ([], [ACCEPT], "weakened!"),
    "accept removed": ([ACCEPT], [], "worse!"),
    "new call behind accept": ([ACCEPT], [ACCEPT, SECOND_CALL], "weakened!"),
    "flow removed": ([FLOW, PER_STEP], [PER_STEP], "removed!"),
}
FLOW_EDITS = {
    "further condition": ([], [{"flows/sale/invariant": "[row.paid <= 1, row.seen <= 1]"}], False),
    "further before": ([], [{"flows/sale/before": "{paid: row.seen == 1}"}], False),
    "higher bound": ([], [{"flows/sale/bounds": "{faults: 3}"}], False),
    "count on a new covered call": ([], [COUNTED_CALL], False),
    "publisher of an open topic": ([OPEN], [OPEN, PUBLISHER], False),
    "edited condition": ([], [{"flows/sale/invariant": "row.paid <= 2"}], True),
    "before removed": ([{"flows/sale/before": "{paid: row.seen == 1}"}], [], True),
    "assumption": ([], [{"flows/sale/assume": "{invariant: row.seen == 0}"}], True),
    "covers removed": ([PER_STEP], [PER_STEP, {"flows/sale/covers": None}], True),
    "accept": ([], [{"flows/sale/accept": "{reason: r}"}], True),
    "lower bound": ([], [{"flows/sale/bounds": "{faults: 1}"}], True),
    "lower bound of the model": ([], [{"bounds": "{faults: 1}"}], True),
    "other key": ([], [{f"{CALL}/counts": "{sale.paid: input.event_id}"}], True),
    "other counter": ([], [{f"{CALL}/counts": "{sale.seen: input.order_id}"}], True),
    "condition of a count": (
        [],
        [{f"{CALL}/counts": "{sale.paid: {key: input.order_id, when: input.amount > 0}}"}],
        True,
    ),
    "new call that counts nothing": (
        [],
        [create_service("{call: psp, counts: {sale.paid: {key: input.id, amount: 0}}}")],
        True,
    ),
    "count removed": ([], [{f"{CALL}/counts": None}], True),
    "counted step removed": ([COUNTED_CALL], [], True),
    "count on the operation": ([], [{f"{CHARGE}/counts": "{sale.seen: input.order_id}"}], True),
    "first publisher": ([], [PUBLISHER], True),
    "open removed": ([OPEN, PUBLISHER], [PUBLISHER], True),
}


def render_edits(edits):
    return LazyReport(render_files(build_files(*edits), select=("*/once_per", "sale/*")))


def list_changes(base_edits, edits):
    return compare_reports(render_edits(base_edits), render_edits(edits)).changes


@pytest.mark.parametrize("name", CASES)
def test_edit_has_its_changes(name):
    base_edits, edits, expected = CASES[name]
    changes = list_changes(base_edits, edits)
    assert sorted(c.kind + "!" * c.is_regression for c in changes) == expected.split()


@pytest.mark.parametrize("name", FLOW_EDITS)
def test_edit_of_a_flow_is_a_weakening_unless_it_demands_more(name):
    base_edits, edits, is_weakening = FLOW_EDITS[name]
    changes = list_changes([FLOW, *base_edits], [FLOW, *edits])
    assert any((c.id, c.kind) == ("sale/invariants", "weakened") for c in changes) == is_weakening


def test_counted_step_that_is_replaced_has_one_cause():
    counted = "{call: psp, key: input.event_id, counts: {sale.paid: input.order_id}}"
    steps = f"[{{call: psp, key: input.order_id}}, {counted}]"
    uncovered = [FLOW, PER_STEP, {"flows/sale/covers": None}]
    changes = list_changes(uncovered, [*uncovered, {f"{CHARGE}/steps": steps}])
    causes = [cause for change in changes for cause in change.causes]
    assert "`call: psp` in billing.charge was replaced by another step that counts" in causes
    assert not any("no longer counts" in cause or "now counts" in cause for cause in causes)


def test_unknown_flow_fails_only_the_edits_that_reach_it():
    unsupported = {f"{CALL}/as": "r", f"{CALL}/counts": "{sale.paid: r.id}"}
    base = [FLOW, unsupported, PUBLISHER]
    assert not list_changes(base, [*base, create_service("[]", "mail")])
    (change,) = list_changes(base, [FLOW, unsupported, create_publisher("input.id")])
    assert change.is_regression


@pytest.mark.parametrize("format_name", FORMATS)
def test_first_step_is_listed_and_passes(tmp_path, format_name):
    key = {f"{CALL}/key": "input.event_id"}
    base, report = (render_files(build_files(key, *edits)) for edits in ([], [PER_STEP]))
    assert write_report(tmp_path / "report", report, base, ("--format", format_name)) == 0
    assert "declared" in (tmp_path / "report").read_text()


def test_new_finding_names_only_the_new_call():
    (change,) = list_changes([], [SECOND_CALL])
    assert [key.target for key in change.findings] == ["shop.pay"]


def test_base_with_a_flow_and_no_service_is_comparable():
    base = LazyReport(
        render_files({"shared.yaml": build_files(FLOW, {"runtime": None})["shared.yaml"]})
    )
    assert base.obligations and not base.is_fault_report
