"""Sequences of peers that reset a guard are searched, or else nothing is proven."""

from itertools import combinations, pairwise

import pytest
import yaml

from retrycheck.checker.coverage import is_exhaustive
from retrycheck.checker.guards import check_omitted_resets
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.search.engine import lower_search
from retrycheck.semantics.bounds import guard_resets
from retrycheck.semantics.bounds.guard_resets import find_unsearched_reset, list_guard_resets
from retrycheck.semantics.traces.replay import replay_trace
from retrycheck.slices.searches import ScenarioSearch
from tests.support.bug_cases import BUG_DIRECTORY
from tests.support.cases import list_mismatches
from tests.support.kernel_searches import search_all
from tests.support.models import load_document

TABLES = """
orders:
  key: id
  columns: {status: [new, paid, s1, s2, s3, s4], is_archived: bool, version: int}
  initial: {status: new, is_archived: false, version: 0}
switches: {key: id, columns: {is_on: bool}, initial: {is_on: false}}
inbox: {key: id, initial: absent, bookkeeping: true}
ledger: {key: id, initial: absent}
"""
ENTRY = "{insert: ledger, key: fresh()}"
BY_STATUS = f"""{{transaction: [
    {{update: orders, key: input.order, where: row.status == new, set: {{status: paid}}, as: won}},
    {{if: won, then: {ENTRY}}}]}}"""
BY_READ = f"""{{transaction: [
    {{read: orders, key: input.order, for_update: true, as: o}}, {{let: {{done: o.status != new}}}},
    {{if: done, then: {{return: ok}}}},
    {{update: orders, key: input.order, set: {{status: paid}}}}, {ENTRY}]}}"""
BY_INBOX = f"""{{transaction: [{{insert: inbox, key: input.id, on_conflict: ignore, as: is_new}},
    {{if: is_new, then: [{{read: orders, key: input.order}}, {ENTRY}]}}]}}"""
BY_VERSION = f"""{{transaction: [
    {{update: orders, key: input.order, where: row.version < input.n,
      set: {{version: input.n}}, as: won}},
    {{if: won, then: {ENTRY}}}]}}"""
ARCHIVE = "{update: orders, key: input.order, set: {is_archived: true}}"
IF_ARCHIVED = "{read: orders, key: input.order, as: o}, {if: not o.is_archived, then: {return: ok}}"
IF_SWITCHED = "{read: switches, key: input.order, as: s}, {if: not s.is_on, then: {return: ok}}"
SWITCH = "{update: switches, key: input.order, set: {is_on: true}}"


def move_status(source, target):
    change = f"where: row.status == {source}, set: {{status: {target}}}"
    return f"{{update: orders, key: input.order, {change}}}"


def list_chain(*statuses):
    return [move_status(*pair) for pair in pairwise(statuses)]


def build_slice(own_steps, peer_steps, **bounds):
    """The checked operation is `a`, and its peers are `b`, `c` and so on."""
    request = {"fields": {"id": "string", "order": "string", "n": "int"}, "identity": "id"}
    operations = {
        name: {"request": request, "steps": yaml.safe_load(f"[{steps}]")}
        for name, steps in zip("abcdefg", (own_steps, *peer_steps), strict=False)
    }
    service = {"tables": yaml.safe_load(TABLES), "operations": operations}
    model = load_document({"services": {"s": service}, "bounds": bounds}).model
    return build_requirement_slice(model, "s.a/idempotency")


def format_resets(slice_):
    return ["".join(name[-1] for name in each.operations) for each in list_guard_resets(slice_)]


RESETS = {
    "two peers": (BY_STATUS, list_chain("paid", "s1", "new"), "abc"),
    "a guard under a name": (BY_READ, list_chain("paid", "s1", "new"), "abc"),
    "three peers": (BY_STATUS, list_chain("paid", "s1", "s2", "new"), "abcd"),
    "one peer twice": (
        BY_STATUS,
        ["{{if: input.n == 1, then: {}, else: {}}}".format(*list_chain("paid", "s1", "new"))],
        "abb",
    ),
    "an enabling column": (
        BY_STATUS,
        [f"{IF_ARCHIVED}, {move_status('paid', 'new')}", ARCHIVE],
        "abc",
    ),
    "a purged inbox": (
        BY_INBOX,
        [f"{IF_ARCHIVED}, {{delete: inbox, key: input.order}}", ARCHIVE],
        "abc",
    ),
    "a lowered version": (
        BY_VERSION,
        ["{update: orders, key: input.order, where: row.is_archived, set: {version: 0}}", ARCHIVE],
        "abc",
    ),
    "a dead shortcut": (
        BY_STATUS,
        [f"{IF_SWITCHED}, {move_status('paid', 's2')}", *list_chain("paid", "s1", "s2", "new")],
        "acde",
    ),
}


@pytest.mark.parametrize(("own_steps", "peer_steps", "expected"), RESETS.values(), ids=RESETS)
def test_a_reset_beyond_the_bound_is_a_counterexample(own_steps, peer_steps, expected):
    slice_ = build_slice(own_steps, peer_steps, concurrency=1, retries=1, redeliveries=0)
    assert format_resets(slice_) == [expected]
    trace = search_all(lower_search(ScenarioSearch(slice_, "must", True))).find_violation()
    assert len(trace.scenario.inputs) == len(expected)
    assert replay_trace(slice_, "must", trace).violation.code == "duplicate-work"


@pytest.mark.parametrize(
    ("own_steps", "peer_steps"),
    [
        (BY_STATUS, list_chain("paid", "s1", "s2", "s1")),
        (BY_STATUS, [move_status("paid", "new")]),
        (BY_STATUS, [f"{IF_SWITCHED}, {move_status('paid', 's1')}", move_status("s1", "new")]),
        (BY_INBOX, list_chain("paid", "s1", "new")),
    ],
    ids=["no way back", "within the bound", "never enabled", "another guard"],
)
def test_other_peers_add_no_list(own_steps, peer_steps):
    assert format_resets(build_slice(own_steps, peer_steps)) == []


def test_an_operation_outside_the_slice_enables_a_reset_in_may():
    slice_ = build_slice(BY_STATUS, [f"{IF_SWITCHED}, {move_status('paid', 'new')}", SWITCH])
    assert [peer.name for peer in slice_.peers] == ["s.b"]
    may, must = (search_all(lower_search(ScenarioSearch(slice_, s, True))) for s in ("may", "must"))
    replay_trace(slice_, "may", may.find_violation())
    assert is_exhaustive(must)


@pytest.mark.parametrize(("input_count", "is_searched"), [(2, False), (6, True)])
def test_a_very_long_reset_needs_a_larger_bound(input_count, is_searched):
    peer_steps = list_chain("paid", "s1", "s2", "s3", "s4", "new")
    reset = find_unsearched_reset(build_slice(BY_STATUS, peer_steps, inputs=input_count))
    assert (
        reset is None
        if is_searched
        else (reset.cell, len(reset.operations)) == (("orders", "status"), 6)
    )


def write_wide_model(name, directory):
    """Write the model `name` of tests/bugs with 15 more `if` steps in its first operation."""
    [source] = BUG_DIRECTORY.glob(f"scenarios/*/{name}_bug.yaml")
    document = yaml.safe_load(source.read_text())
    [service] = document["services"].values()
    operation = next(iter(service["operations"].values()))
    message = operation.get("request") or document["topics"][operation["subscribe"]]
    message["fields"]["code"] = "int"
    steps = operation["steps"]
    branches = [{"if": f"input.code == {n}", "then": {"return": "skipped"}} for n in range(15)]
    operation["steps"] = branches + (steps if isinstance(steps, list) else [steps])
    expectations = [line for line in source.read_text().splitlines() if line.startswith("# expect")]
    path = directory / source.name
    path.write_text("\n".join([*expectations, yaml.safe_dump(document)]))
    return path


@pytest.mark.parametrize(
    "name",
    ["inbox_after_work", "last_event_id", "reset_by_field", "two_flags_reset", "two_tables_reset"],
)
def test_reset_is_found_in_a_wide_operation(name, tmp_path):
    assert list_mismatches(write_wide_model(name, tmp_path)) == []


ESTIMATE_MODEL = """
services:
  s:
    tables:
      orders:
        key: id
        columns: {is_paid: bool, is_locked: bool}
        initial: present
      ledger: {key: id, initial: absent}
    operations:
      a:
        request: &request {fields: {id: string, order: string, n: {int: {min: 1}}}, identity: id}
        steps:
          transaction:
            - update: orders
              key: input.order
              where: not row.is_paid and not row.is_locked
              set: {is_paid: true, is_locked: true}
              as: won
            - {if: won, then: {insert: ledger, key: fresh()}}
      b:
        request: *request
        steps: {update: orders, key: input.order, where: input.n < 0, set: {is_paid: false}}
      y: {request: *request, steps: {update: orders, key: input.order, set: {is_paid: false}}}
      z: {request: *request, steps: {update: orders, key: input.order, set: {is_locked: false}}}
"""


def test_estimate_beyond_the_limit_gives_unknown(tmp_path):
    """Thirteen peers never clear `is_paid`, and their names sort before `y`, which does."""
    document = yaml.safe_load(ESTIMATE_MODEL)
    operations = document["services"]["s"]["operations"]
    for number in range(12):
        operations[f"b{number}"] = operations["b"]
    path = tmp_path / "model.yaml"
    path.write_text("# expect s.a/idempotency: not_proven\n" + yaml.safe_dump(document))
    assert list_mismatches(path) == []


def test_kernel_searches_the_reset_of_a_wide_slice_that_the_solver_refuses(tmp_path):
    """Databases differ on the rows of `notes`, which one attempt appends and another deletes."""
    path = write_wide_model("two_flags_reset", tmp_path)
    document = yaml.safe_load(path.read_text())
    service = document["services"]["b"]
    service["tables"]["notes"] = {"key": "id", "unique": False, "bookkeeping": True}
    for name, statement in (("refund", "insert"), ("unlock", "delete")):
        operation = service["operations"][name]
        operation["steps"] = [operation["steps"], {statement: "notes", "key": "all"}]
    path.write_text("# expect b.charge/idempotency: disproven\n" + yaml.safe_dump(document))
    assert list_mismatches(path) == []


def build_slice_with_copies(copy_count, tests_each_copy):
    """Each copy of the guard is made on one of two branches, so it doubles the states of a run."""
    copies = (
        f"{{if: input.n == {i}, then: {{let: {{c{i}: o.status == new}}}}, "
        f"else: {{let: {{c{i}: input.n == 0}}}}}}"
        for i in range(copy_count)
    )
    tested = range(copy_count if tests_each_copy else 1)
    test = f"{{if: {' and '.join(f'c{i}' for i in tested)}, then: {{return: other}}}}"
    steps = BY_READ.replace("{if: done", f"{', '.join(copies)}, {test}, {{if: done")
    return build_slice(steps, list_chain("paid", "s1", "new"))


@pytest.mark.parametrize(("copy_count", "tests_each_copy"), [(8, True), (20, False)])
def test_a_reset_behind_many_bindings_is_found(copy_count, tests_each_copy):
    assert format_resets(build_slice_with_copies(copy_count, tests_each_copy)) == ["abc"]


def test_a_run_that_forgets_its_bindings_proves_nothing():
    result = check_omitted_resets(build_slice_with_copies(12, tests_each_copy=True))
    assert (result.verdict, result.cause) == ("unknown", "limit")


def test_joint_resets_build_no_combination_that_is_too_long(monkeypatch):
    """Each guard has 16 plans of two inputs, and no two such plans fit one list."""
    valves = [f"valve{index}" for index in range(4)]
    request = {"fields": {"id": "string", "bed": "string"}, "identity": "id"}

    def build_operation(old, new, assignments):
        update = {"update": "beds", "key": "input.bed"}
        steps = [
            update | {"where": f"row.{valve} == {old}", "set": {valve: new} | assignments}
            for valve in valves
        ]
        return {"request": request, "steps": [{"transaction": steps}]}

    operations = {"irrigate": build_operation("shut", "open", {"liters": "row.liters + 1"})}
    for index in range(4):
        operations[f"drain{index}"] = build_operation("open", "draining", {})
        operations[f"shut{index}"] = build_operation("draining", "shut", {})
    columns = {valve: ["shut", "open", "draining"] for valve in valves} | {"liters": "int"}
    tables = {"beds": {"key": "bed", "initial": "present", "columns": columns}}
    model = load_document(
        {"services": {"farm": {"tables": tables, "operations": operations}}}
    ).model
    compared = []
    monkeypatch.setattr(guard_resets, "_are_separate_guards", compared.append)
    assert list_guard_resets(build_requirement_slice(model, "farm.irrigate/idempotency"))
    assert not compared


@pytest.mark.parametrize("count", [2, 3])
def test_short_combinations_are_those_that_fit(count):
    lengths = [2, 1, 0, 2, 1, 1, 3]
    expected = [c for c in combinations(range(7), count) if sum(lengths[i] for i in c) <= 3]
    assert list(guard_resets._iter_short_combinations(lengths, count, 3)) == expected
