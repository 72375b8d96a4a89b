"""How planning grows with the operations of one service."""

import pytest

from retrycheck.planner.planner import Planner
from retrycheck.schema.options import RunOptions
from tests.support.call_counts import count_calls
from tests.support.models import load_document


def count_planning_calls(operation_count):
    request = {"fields": {"id": "string", "account": "string"}, "identity": "id"}
    claim = {"insert": "inbox", "key": "input.id", "on_conflict": "ignore", "as": "is_first"}
    operations = {}
    for index in range(1, operation_count + 1):
        update = {"update": "totals", "key": "input.account", "set": {"sum": f"row.sum + {index}"}}
        steps = {"transaction": [claim, {"if": "is_first", "then": update}]}
        operations[f"add{index}"] = {"request": request, "steps": steps}
    tables = {
        "inbox": {"key": "id", "bookkeeping": True},
        "totals": {"key": "account", "columns": {"sum": "int"}},
    }
    loaded = load_document({"services": {"ledger": {"tables": tables, "operations": operations}}})
    return count_calls(list, Planner("").iter_planning_steps(loaded.model, RunOptions()))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the lints compare each pair")
def test_operations_that_share_a_row_are_planned_in_linear_time(monkeypatch):
    monkeypatch.setattr("retrycheck.forks._is_forking_enabled", False)
    count_planning_calls(2)
    assert count_planning_calls(32) < 2.2 * count_planning_calls(16)
