"""The hints for correct designs that need a mark or an `accept`."""

import pytest

from tests.support.tiny_models import build_slice, list_violations

TABLES = "orders: {key: id, columns: {status: [new, paid], plan: string}, initial: {status: new}}"
MARK_PAID = "{update: orders, key: input.id, set: {status: paid}}"


def join_hints(slice_):
    (violation,) = list_violations(slice_)
    return " ".join(violation.hints)


@pytest.mark.parametrize(("value", "has_hint"), [("current.plan", True), ("fresh()", False)])
def test_only_a_refresh_is_told_to_accept_its_duplicate(value, has_hint):
    steps = f"""[{{call: rates, as: current}},
        {{update: orders, key: input.id, set: {{plan: {value}}}}}]"""
    assert ("`accept`" in join_hints(build_slice(steps, tables=TABLES))) == has_hint


def test_an_update_that_a_peer_also_makes_is_told_to_be_bookkeeping():
    steps = f"""[{{read: orders, key: input.id, as: order}},
        {{if: order.status == new, then: [{{call: keyed, key: input.id}}, {MARK_PAID}]}}]"""
    slice_ = build_slice(
        steps,
        "recoverability: resumable",
        fields="id: [only]",
        tables=TABLES,
        peer=f"[{MARK_PAID}]",
        inputs=2,
    )
    assert "shop.peer makes the same update of orders" in join_hints(slice_)
