"""The work for a wide handler does not multiply with its calls, conditions and inserts."""

import pytest

from retrycheck.checker.local import run_check
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.rules.prove import prove_by_rule
from retrycheck.semantics.properties.failing_inputs import create_return_probe
from retrycheck.slices.engines import SearchBudget
from retrycheck.slices.results import CheckTask
from retrycheck.solver.properties.comparison import KnownStrategies
from tests.support.models import load_document

BUDGET = SearchBudget(seconds=600, memory_bytes=1 << 30)
BRANCH_COUNT = 16
REQUEST = {"fields": {"id": "string"}, "identity": "id"}
SCREENING = [
    {"call": "risk.screen", "values": {"id": "input.id"}, "bookkeeping": True, "as": "screening"},
    {
        "insert": "decisions",
        "key": "input.id",
        "values": {"is_approved": "screening.outcome == ok"},
        "on_conflict": "ignore",
    },
    {"read": "decisions", "key": "input.id", "as": "decision"},
    {"if": "not decision.is_approved", "then": [{"return": "denied"}]},
]


def build_slice(requirement, first_steps, entry_names=None):
    """The handler inserts one entry for each of its flags, behind an inbox."""
    names = entry_names or [f"entry{index}" for index in range(BRANCH_COUNT)]
    inserts = [
        {"if": f"input.flag{index}", "then": [{"insert": "entries", "key": ["input.id", name]}]}
        for index, name in enumerate(names)
    ]
    inbox = {"insert": "inbox", "key": "input.id", "on_conflict": "ignore", "as": "is_new"}
    fields = {"id": "string", **{f"flag{index}": "bool" for index in range(len(names))}}
    steps = [*first_steps, {"transaction": [inbox, {"if": "is_new", "then": inserts}]}]
    record = {"key": "id", "initial": "absent", "bookkeeping": True}
    tables = {
        "inbox": record,
        "decisions": {**record, "columns": {"is_approved": "bool"}},
        "entries": {"key": ["id", "name"], "initial": "absent"},
    }
    screen_steps = [{"if": "expired()", "then": [{"return": "blocked"}]}]
    services = {
        "shop": {
            "tables": tables,
            "operations": {"pay": {"request": {**REQUEST, "fields": fields}, "steps": steps}},
        },
        "risk": {"operations": {"screen": {"request": REQUEST, "steps": screen_steps}}},
    }
    document = {"externals": {"psp": {"idempotency": "by_key"}}, "services": services}
    return build_requirement_slice(load_document(document).model, f"shop.pay/{requirement}")


@pytest.mark.parametrize("requirement", ["idempotency", "recoverability"])
def test_serial_strategies_explain_a_stored_outcome(requirement, monkeypatch):
    strategies, add_strategy = [], KnownStrategies.add_strategy

    def record_strategy(known, strategy):
        strategies.append(strategy)
        return add_strategy(known, strategy)

    monkeypatch.setattr(KnownStrategies, "add_strategy", record_strategy)
    slice_ = build_slice(requirement, [*SCREENING, {"call": "psp", "key": "input.id"}])
    result = run_check(CheckTask(slice_, use_rules=False, use_reductions=True), {}, BUDGET)
    assert (result.verdict, result.method) == ("proven", "solver")
    assert {role.source.attempt for strategy in strategies for role in strategy} == {"worker"}


def test_probe_follows_only_inserts_whose_keys_can_be_equal():
    assert create_return_probe(build_slice("recoverability", [])) is None
    names = [f"entry{index % (BRANCH_COUNT - 1)}" for index in range(BRANCH_COUNT)]
    assert create_return_probe(build_slice("recoverability", [], names)) is not None


def test_rule_omits_the_path_of_a_repeated_exit():
    exit_step = {"if": "input.flag0 and input.flag1", "then": [{"return": "unsupported"}]}
    steps = [exit_step, exit_step, {"call": "psp", "key": "input.id"}]
    assert prove_by_rule(build_slice("recoverability", steps)).rule == "resumed-work"
