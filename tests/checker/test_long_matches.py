"""A `match` that chooses a job is checked as one handler for each case, however many it has."""

import json

import pytest

from retrycheck.lints.constructs import message_types
from tests.support.call_counts import count_calls
from tests.support.models import load_text
from tests.support.runs import get_verdicts, run_model


def create_call(index):
    return {"call": "psp", "key": ["input.id", f"k{index}"]}


def create_increment(index):
    return {"update": "accounts", "key": "input.account", "set": {"total": f"row.total + {index}"}}


def create_racing_step(index):
    """Two jobs each test the row of the other, and then write their own."""
    if index > 2:
        return create_call(index)
    read = {"read": f"marks{3 - index}", "key": "input.account", "as": f"mark{index}"}
    insert = {"insert": f"marks{index}", "key": "input.account", "on_conflict": "ignore"}
    call = {"call": "psp", "key": ["input.account", f"k{index}"]}
    return [read, {"if": f"not exists(mark{index})", "then": [insert, call]}]


def load_match(case_count, create_steps):
    cases = {f"k{index}": create_steps(index) for index in range(1, case_count + 1)}
    steps = {"match": "input.kind", "cases": cases}
    if create_steps is create_increment:
        claim = {"insert": "inbox", "key": "input.id", "on_conflict": "ignore", "as": "is_first"}
        steps = {"transaction": [claim, {"if": "is_first", "then": steps}]}
    tables = {
        "inbox": {"key": "id", "bookkeeping": True},
        "accounts": {"key": "account", "initial": "present", "columns": {"total": "int"}},
        **{name: {"key": "account", "initial": "absent"} for name in ("marks1", "marks2")},
    }
    fields = {"id": "string", "account": "string", "kind": list(cases)}
    operations = {"apply": {"subscribe": "commands", "steps": steps}}
    document = {
        "topics": {"commands": {"fields": fields, "identity": "id"}},
        "externals": {"psp": {"idempotency": "by_key", "once_per": "step"}},
        "services": {"billing": {"tables": tables, "operations": operations}},
        "runtime": {"operations": {"billing.apply": {"delivery": "at_least_once"}}},
    }
    return load_text(json.dumps(document))


def measure_growth(case_count, create_steps):
    """Return the factor by which the calls grow if `case_count` doubles."""

    def prove_model(loaded):
        assert set(get_verdicts(run_model(loaded)).values()) == {"proven"}

    prove_model(load_match(2, create_steps))
    models = [load_match(count, create_steps) for count in (case_count, 2 * case_count)]
    smaller, larger = (count_calls(prove_model, loaded) for loaded in models)
    return larger / smaller


def test_cases_with_their_own_keys_cost_quadratic_time():
    assert measure_growth(16, create_call) < 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the solver compares each pair")
def test_cases_that_share_a_row_cost_linear_time():
    assert measure_growth(4, create_increment) < 2.5


@pytest.mark.parametrize("create_steps", [create_increment, create_racing_step])
def test_merged_placeholders_change_no_result(monkeypatch, create_steps):
    loaded, results = load_match(4, create_steps), []
    for count in (0, 4):
        monkeypatch.setattr(message_types, "_MAX_UNCOMPACTED_COUNT", count)
        results.append([(o.verdict, o.reason) for o in run_model(loaded).obligations])
    assert results[0] == results[1]
    is_proven = all(verdict == "proven" for verdict, _ in results[0])
    assert is_proven == (create_steps is create_increment)
