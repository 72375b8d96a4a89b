"""Flows whose counted step lies behind a chain of calls."""

import pytest

from retrycheck.checker import composition, layers
from retrycheck.planner.intent.cuts import MAX_OPERATION_COUNT
from retrycheck.slices.searches import SearchLimits
from tests.support.models import load_document
from tests.support.runs import run_model

FIELDS = {"event_id": "string", "order_id": "string"}


def decide_chain(operation_count, key, state_count, monkeypatch):
    """The last operation charges an order under the field `key`."""
    for module in (layers, composition):
        limits = SearchLimits(state_count=state_count, ends_search=True)
        monkeypatch.setattr(module, "COMPOSED_LIMITS", limits)
    values = {name: f"input.{name}" for name in FIELDS}
    steps = [{"call": f"s{index}.run", "values": values} for index in range(1, operation_count)]
    steps.append({"call": "psp", "key": f"input.{key}", "counts": {"sale.paid": "input.order_id"}})
    request = {"fields": FIELDS, "identity": "event_id"}
    document = {
        "externals": {"psp": {"idempotency": "by_key"}},
        "flows": {"sale": {"key": "order_id", "counters": "paid", "invariant": "row.paid <= 1"}},
        "services": {
            f"s{index}": {"operations": {"run": {"request": request, "steps": step}}}
            for index, step in enumerate(steps)
        },
    }
    (obligation,) = run_model(load_document(document), select=("sale/*",)).obligations
    return obligation


def test_long_chain_is_proven_in_few_states(monkeypatch):
    assert decide_chain(14, "order_id", 2_000, monkeypatch).verdict == "proven"


def test_chain_beyond_the_inputs_of_the_kernel_ends_at_a_limit(monkeypatch):
    obligation = decide_chain(MAX_OPERATION_COUNT, "order_id", 2_000, monkeypatch)
    assert (obligation.verdict, obligation.cause) == ("unknown", "limit")


@pytest.mark.parametrize("operation_count", [2, 7, 12])
def test_double_charge_without_a_fault_is_found_in_few_states(operation_count, monkeypatch):
    assert decide_chain(operation_count, "event_id", 5_000, monkeypatch).verdict == "disproven"
