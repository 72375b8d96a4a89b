"""Builds slices of one-service models, and drives the interpreter through them by hand."""

import yaml
from msgspec.structs import replace

from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.schema.traces import Action
from retrycheck.semantics.execution.interpreter import Interpreter
from retrycheck.semantics.execution.notes import FailureNote, ReturnNote
from retrycheck.semantics.traces.replay import replay_trace
from retrycheck.slices.searches import ScenarioSearch
from tests.support.models import load_document
from tests.support.sample_scenarios import explore_search, list_scenarios

EXTERNALS = """
plain: {idempotency: none}
keyed: {idempotency: by_key}
card: {idempotency: by_key, outcomes: [ok, declined], transient_outcomes: [unavailable]}
strict: {idempotency: by_key, on_duplicate: conflict}
rates: {idempotency: read_only, outcomes: [high, low]}
"""
TABLES = """
counters: {key: id, columns: {n: int}, initial: {n: 0}}
others: {key: id, columns: {n: int}, initial: {n: 0}}
empty: {key: id, columns: {n: int}, initial: absent}
log: {key: id, columns: {n: int}, initial: absent, unique: false}
inbox: {key: id, initial: absent, bookkeeping: true}
"""


def build_slice(
    steps,
    requires="idempotency: true",
    *,
    fields="id: string",
    identity="id",
    is_request=True,
    tables="",
    externals="",
    facts="",
    runtime="",
    peer=None,
    operations="",
    **bounds,
):
    """Return the slice of `shop.run`. Arguments are YAML; mappings omit their outer braces.

    `facts` are those of the operation, and `peer` holds the steps of `shop.peer`. A subscriber
    reads the topic `events`, and any operation can publish to `sent`. `tables`, `externals` and
    `operations` hold further declarations.
    """
    message = {"fields": _parse_mapping(fields), "identity": identity}
    source = {"request": message} if is_request else {"subscribe": "events"}
    requirement = _parse_mapping(requires)
    name = next(iter(requirement))
    requirement.pop("invariants", None)  # The conditions of a table imply it.
    declarations = {"run": {**source, "steps": yaml.safe_load(steps), "requires": requirement}}
    if peer is not None:
        declarations["peer"] = {**source, "steps": yaml.safe_load(peer)}
    declared_facts = _parse_mapping(runtime)
    declared_facts.setdefault("operations", {})["shop.run"] = _parse_mapping(facts)
    document = {
        "topics": {
            "events": message,
            "sent": {"fields": {"id": "string", "note": "string"}, "identity": "id"},
        },
        "externals": yaml.safe_load(EXTERNALS) | _parse_mapping(externals),
        "services": {
            "shop": {
                "tables": yaml.safe_load(TABLES) | _parse_mapping(tables),
                "operations": declarations | _parse_mapping(operations),
            }
        },
        "runtime": declared_facts,
        "bounds": {"inputs": 1} | bounds,
    }
    model = load_document(document).model
    return build_requirement_slice(model, f"shop.run/{name}")


def replace_goal(slice_, **changes):
    return replace(slice_, goal=replace(slice_.goal, **changes))


def explore_slice(slice_, semantics="may"):
    return explore_search(ScenarioSearch(slice_, semantics, use_reductions=False))


def find_violation_code(slice_, semantics="may"):
    """Return the code of the first violation, after a replay of its trace, or `None`."""
    result = explore_slice(slice_, semantics)
    assert result.find_limit() is None
    trace = result.find_violation()
    return trace and replay_trace(slice_, semantics, trace).violation.code


def list_violations(slice_, semantics="may"):
    """Return one violation for each finding, by closing them in turn."""
    violations = []
    while True:
        closed = tuple(sorted(violation.finding_key for violation in violations))
        open_slice = replace_goal(slice_, closed_findings=closed)
        result = explore_slice(open_slice, semantics)
        assert result.find_limit() is None
        if (trace := result.find_violation()) is None:
            return sorted(violations, key=lambda violation: violation.finding_key)
        violations.append(replay_trace(open_slice, semantics, trace).violation)
        assert violations[-1].finding_key not in closed


def list_findings(slice_, semantics="may"):
    return [f"{each.code} {each.target}" for each in list_violations(slice_, semantics)]


def _parse_mapping(text):
    return yaml.safe_load(f"{{{text}}}")


class Driver:
    """Applies actions written as `kind index [choice]`; a bare slot number is a `step`."""

    def __init__(self, slice_, script="", semantics="may", scenario_index=0):
        scenario = list_scenarios(slice_)[scenario_index]
        self.interpreter = Interpreter(slice_, semantics, scenario)
        self.state = self.interpreter.get_initial_state()
        self.notes = []
        self.run(script)

    def run(self, script):
        for text in filter(None, map(str.strip, script.split(","))):
            transition = self._find_transition(text)
            assert transition is not None, f"`{text}` is not enabled"
            self.state = transition.state
            self.notes += transition.notes
        return self

    def is_enabled(self, text):
        return self._find_transition(text) is not None

    def list_failure_causes(self):
        return [note.cause for note in self.notes if isinstance(note, FailureNote)]

    def list_results(self):
        return [dict(note.values) for note in self.notes if isinstance(note, ReturnNote)]

    def get_rows(self):
        """Return the first column of each table's changed row, or `None` if it was deleted."""
        return {row_id.table: row and row[0] for row_id, row in self.state.rows}

    def _find_transition(self, text):
        kind, *arguments = f"step {text}".split() if text[0].isdigit() else text.split()
        index, choice = (*map(yaml.safe_load, arguments), None, None)[:2]
        if kind in ("deliver", "retry", "redeliver", "drop"):
            action = Action(kind, input_index=index)
        else:
            action = Action(kind, slot=index, choice=choice)
        if action not in self.interpreter.iter_actions(self.state):
            return None
        return self.interpreter.apply_action(self.state, action)
