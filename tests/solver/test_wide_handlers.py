"""The work for a wide handler does not multiply with its calls, conditions and inserts."""

import pytest
import yaml

from retrycheck.checker.local import run_check
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.rules.prove import prove_by_rule
from retrycheck.semantics.properties.failing_inputs import create_return_probe
from retrycheck.slices.engines import SearchBudget
from retrycheck.slices.results import CheckTask
from retrycheck.solver.properties.comparison import KnownStrategies
from retrycheck.solver.strategies import Source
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
CALL_COUNT = 3
MARK = "insert: marks, key: [input.id, mark#], on_conflict: ignore, values"
USE_MARK = """{read: marks, key: [input.id, mark#], as: stored#},
    {if: stored#.is_bad, then: [{call: provider#, key: input.id}]}"""
# Each is repeated with 0, 1 and 2 in place of `#`.
REPEATED_STEPS = {
    "stored_by_branch": f"""{{call: query#, as: r#}}, {{if: r#.outcome == bad,
        then: [{{{MARK}: {{is_bad: true}}}}],
        else: [{{{MARK}: {{is_bad: false}}}}]}}, {USE_MARK}""",
    "stored_expiry": f"""{{if: expired(), then: [{{let: {{x#: true}}}}],
        else: [{{let: {{x#: false}}}}]}}, {{{MARK}: {{is_bad: x#}}}}, {USE_MARK}""",
    "fallback": "{call: query#, as: r#, on_timeout: []}",
    "dependent_call": """{call: query#, as: r#},
        {if: r#.outcome == bad, then: [{call: provider#, key: input.id}]}""",
    "best_effort": "{call: provider#, key: input.id, on_timeout: [], reconciles: true}",
    "work_after_timeout": """{call: provider#, key: input.id, reconciles: true,
        on_timeout: [{insert: entries, key: [input.id, late#], on_conflict: ignore}]}""",
}


def list_repeated_steps(name):
    texts = (REPEATED_STEPS[name].replace("#", str(index)) for index in range(CALL_COUNT))
    return yaml.safe_load(f"[{', '.join(texts)}]")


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
        "marks": {**record, "key": ["id", "name"], "columns": {"is_bad": "bool"}},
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
    query = {"idempotency": "read_only", "outcomes": ["ok", "bad"]}
    externals = {"psp": {"idempotency": "by_key"}}
    for index in range(CALL_COUNT):
        externals |= {f"query{index}": query, f"provider{index}": {"idempotency": "by_key"}}
    document = {"externals": externals, "services": services}
    return build_requirement_slice(load_document(document).model, f"shop.pay/{requirement}")


@pytest.mark.parametrize("requirement", ["idempotency", "recoverability"])
@pytest.mark.parametrize("name", ["stored_outcome", *REPEATED_STEPS])
def test_serial_strategies_explain_every_total(name, requirement, monkeypatch):
    strategies, add_strategy = [], KnownStrategies.add_strategy

    def record_strategy(known, strategy):
        strategies.append(strategy)
        return add_strategy(known, strategy)

    monkeypatch.setattr(KnownStrategies, "add_strategy", record_strategy)
    steps = SCREENING if name == "stored_outcome" else list_repeated_steps(name)
    slice_ = build_slice(requirement, [*steps, {"call": "psp", "key": "input.id"}])
    result = run_check(CheckTask(slice_, use_rules=False, use_reductions=True), {}, BUDGET)
    assert (result.verdict, result.method) == ("proven", "solver")
    assert all(
        role.source == Source() and not role.constants for each in strategies for role in each
    )


def test_probe_follows_only_inserts_whose_keys_can_be_equal():
    assert create_return_probe(build_slice("recoverability", [])) is None
    names = [f"entry{index % (BRANCH_COUNT - 1)}" for index in range(BRANCH_COUNT)]
    assert create_return_probe(build_slice("recoverability", [], names)) is not None


def test_rule_omits_the_path_of_a_repeated_exit():
    exit_step = {"if": "input.flag0 and input.flag1", "then": [{"return": "unsupported"}]}
    steps = [exit_step, exit_step, {"call": "psp", "key": "input.id"}]
    assert prove_by_rule(build_slice("recoverability", steps)).rule == "resumed-work"
