"""The lists of inputs of a slice, and the values that their fields and initial rows can have."""

from itertools import permutations

import pytest
import yaml
from msgspec.structs import replace

from retrycheck.analysis.footprints import Column
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.schema.traces import (
    CallResult,
    KeyedRow,
    OtherRows,
    Scenario,
    ScenarioInput,
    Symbol,
)
from retrycheck.semantics.bounds import input_lists
from retrycheck.semantics.bounds.call_results import list_result_members
from retrycheck.semantics.bounds.counter_starts import collect_counter_literals
from retrycheck.semantics.bounds.domain_types import TableDomain, ValueDomain
from retrycheck.semantics.bounds.input_lists import InputList, list_input_lists
from retrycheck.semantics.bounds.relaxation import relax_initial_rows
from retrycheck.semantics.bounds.value_domains import SliceDomains
from retrycheck.semantics.traces.admissibility import find_scenario_error
from retrycheck.semantics.traces.default_rows import repair_default_rows
from tests.support.models import load_document
from tests.support.tiny_models import build_slice, replace_goal

WRITE = "[{update: counters, key: input.id, set: {n: 1}}]"
A, B = Symbol(0), Symbol(1)


def build_peer_slice(peer_count, fields="id: string", **bounds):
    operation = {"request": yaml.safe_load(f"{{fields: {{{fields}}}, identity: id}}")}
    operation["steps"] = yaml.safe_load(WRITE)
    service = {
        "tables": {"counters": {"key": "id", "columns": {"n": "int"}}},
        "operations": dict.fromkeys("abcdefgh"[: peer_count + 1], operation),
    }
    model = load_document({"services": {"s": service}, "bounds": bounds}).model
    return build_requirement_slice(model, "s.a/recoverability")


def format_lists(slice_):
    """Write each operation as its first letter, and join the deliveries of one message by `+`."""
    return [
        "".join(
            "+" * (index > 0 and messages[index] == messages[index - 1]) + name.split(".")[1][0]
            for index, name in enumerate(operations)
        )
        for operations, messages in (
            (e.operations, e.message_indexes) for e in list_input_lists(slice_)
        )
    ]


def test_lists_are_every_mix_with_the_operation_smallest_first():
    expected = ["a", "aa", "ab", "ac", "aaa", "aab", "aac", "abb", "abc", "acc"]
    assert format_lists(build_peer_slice(2, inputs=3)) == expected


def test_a_sequence_makes_every_order_a_list():
    lists = format_lists(build_peer_slice(2, "id: string, n: sequence", inputs=3))
    assert len(lists) == len(set(lists)) == sum(3**count - 2**count for count in (1, 2, 3))
    assert set(map("".join, permutations("abc"))) <= set(lists)


def test_ordering_has_both_orders_only_of_the_operations_that_it_joins():
    slice_ = replace_goal(build_peer_slice(2), property="ordering", joined=("s.c",))
    assert format_lists(slice_) == ["a", "aa", "ab", "ac", "ca"]


def test_subscribers_of_one_topic_get_one_message_or_two():
    slice_ = build_slice(
        WRITE, "recoverability: guaranteed", is_request=False, peer=WRITE, inputs=3
    )
    assert set(format_lists(slice_)) == {
        *("r", "rr", "rp", "r+p", "rrr", "rrp", "rpp"),
        *("rr+p", "r+pr", "r+pp", "pr+p"),
    }


def test_too_many_lists_are_truncated(monkeypatch):
    monkeypatch.setattr(input_lists, "MAX_LIST_COUNT", 100)
    assert len(list_input_lists(build_peer_slice(7, inputs=12))) == 101


def get_field_domain(steps, type_):
    slice_ = build_slice(steps, fields=f"id: string, a: {type_}")
    domain = SliceDomains(slice_, "may").create_scenario_domain(InputList(("shop.run",), (0,)))
    return domain.messages[0]["a"]


@pytest.mark.parametrize(
    ("steps", "type_", "is_nullable"),
    [
        ("[{call: keyed, key: input.a}]", "string", False),
        ("[{call: keyed, key: input.a}]", "{optional: string}", True),
        ("[{call: keyed, key: input.a}]", "[x, null]", True),
        ("[{if: input.a != null, then: {call: plain}}]", "int", True),
        ("[{let: {b: input.a}}, {if: b == null, then: {call: plain}}]", "string", True),
        ("[{if: input.id == null or input.a == input.id, then: {call: plain}}]", "string", False),
    ],
)
def test_when_a_field_can_be_null(steps, type_, is_nullable):
    assert get_field_domain(steps, type_).contains_value(None) == is_nullable


def test_a_range_holds_its_ends_and_no_boolean():
    domain = get_field_domain(WRITE, "{int: {min: 1, max: 9}}")
    assert [domain.contains_value(each) for each in (0, 1, 9, 10, True)] == [0, 1, 1, 0, 0]


def build_counter_slice(assignment, condition="c.n > 5", table="counters", **options):
    steps = f"""[{{read: {table}, key: input.id, as: c}}, {{let: {{next: c.n + 1}}}},
                 {{if: {condition}, then: {{return: full}}}},
                 {{insert: {table}, key: input.id, values: {{n: 1}}, on_conflict: update,
                   set: {{n: {assignment}}}}}]"""
    return build_slice(steps, fields="id: string, a: int, b: {int: {min: 1}}", **options)


@pytest.mark.parametrize(
    ("assignment", "condition", "minimum", "maximum"),
    [
        ("row.n + 1", "c.n > 5", 0, None),
        ("next", "next - 2 == 5", 0, None),
        ("c.n - 3", "0 >= c.n", None, 1),
        ("row.n + input.b", "c.n + input.b > 100", 0, None),
        ("row.n + input.a", "c.n > 5", None, None),
    ],
)
def test_in_may_a_counter_starts_at_any_later_value(assignment, condition, minimum, maximum):
    slice_ = build_counter_slice(assignment, condition)
    may, must = (SliceDomains(slice_, each).tables["counters"] for each in ("may", "must"))
    assert may == TableDomain((True,), {"n": ValueDomain((), False, True, minimum, maximum)})
    assert must == TableDomain((True,), {"n": ValueDomain((0,))})


@pytest.mark.parametrize(
    ("assignment", "condition"), [("input.a", "c.n > 5"), ("row.n + 1", "input.a > 5")]
)
def test_other_columns_keep_their_initial_values(assignment, condition):
    slice_ = build_counter_slice(assignment, condition)
    assert SliceDomains(slice_, "may").tables["counters"].columns == {"n": ValueDomain((0,))}
    assert collect_counter_literals(slice_) == {}


def test_the_row_of_a_counter_may_exist_although_its_table_starts_empty():
    slice_ = build_counter_slice("row.n + 1", "next > 5", "empty")
    later_rows = TableDomain((False, True), {"n": ValueDomain(has_integers=True, minimum=1)})
    assert SliceDomains(slice_, "may").tables["empty"] == later_rows
    assert SliceDomains(slice_, "must").tables["empty"].presences == (False,)
    assert collect_counter_literals(slice_) == {Column("empty", "n"): {4}}


def test_a_counter_that_no_write_starts_has_every_value():
    steps = """[
        {read: empty, key: input.id, as: c},
        {insert: empty, key: input.id, values: {n: c.n}},
        {update: empty, key: input.id, set: {n: row.n + 1}, where: row.n < 3}]"""
    slice_ = build_slice(steps, tables="empty: {key: id, columns: {n: int}, initial: absent}")
    assert SliceDomains(slice_, "may").tables["empty"].columns["n"].has_integers


@pytest.mark.parametrize(("table", "presences"), [("counters", (True,)), ("empty", (False, True))])
def test_for_race_freedom_a_sum_starts_at_any_value_also_in_must(table, presences):
    slice_ = build_counter_slice(
        "row.n + 1", "c.n >= input.a", table, requires="race_freedom: true"
    )
    expected = TableDomain(presences, {"n": ValueDomain(has_integers=True)})
    assert SliceDomains(slice_, "must").tables[table] == expected


def test_for_invariants_may_starts_from_what_writes_can_store():
    table = "t: {key: id, columns: {s: [a, b, c]}, initial: {s: a}, transitions: {s: {a: [b]}}}"
    slice_ = build_slice("[{update: t, key: input.id, set: {s: b}}]", tables=table)
    slice_ = replace_goal(slice_, property="invariants")
    literals = [SliceDomains(slice_, s).tables["t"].columns["s"].literals for s in ("may", "must")]
    assert literals == [("a", "b"), ("a",)]


def test_relaxing_opens_only_what_some_step_writes():
    tables = "t: {key: id, columns: {a: string, b: int}, initial: {a: null, b: 7}}"
    steps = """[{update: t, key: input.id, set: {a: input.id}}, {insert: empty, key: all},
                {insert: inbox, key: input.id}, {read: log, key: input.id},
                {delete: counters, key: input.id}]"""
    domains = SliceDomains(relax_initial_rows(build_slice(steps, tables=tables)), "may").tables
    columns = {"a": ValueDomain((None,), has_strings=True), "b": ValueDomain((7,))}
    assert domains["t"] == TableDomain((True,), columns)
    assert domains["counters"] == TableDomain((False, True), {"n": ValueDomain((0,))})
    assert (domains["empty"].presences, domains["log"].presences) == ((False, True), (False,))
    assert domains["inbox"].presences == (False,)


LOOKUP, CHARGE = "{call: rates, as: r}", "{call: keyed, key: input.id, as: r}"


@pytest.mark.parametrize(
    ("steps", "peer", "has_variable"),
    [
        (f"{CHARGE}, {{return: ok, values: {{v: r.id}}}}", None, False),
        (f"{CHARGE}, {{if: r.id != null, then: {{call: plain}}}}", None, False),
        (f"{CHARGE}, {{call: card, key: r.id}}", None, False),
        (f"{CHARGE}, {{insert: empty, key: r.id}}", None, False),
        (f"{CHARGE}, {{insert: empty, key: r.id}}", "[{delete: empty, key: input.id}]", True),
        (
            f"{CHARGE}, {{let: {{x: r.id}}}}, {{update: counters, key: x, set: {{n: 1}}}}",
            None,
            True,
        ),
        (f"{LOOKUP}, {{call: card, key: r.id}}", None, True),
        (f"{LOOKUP}, {{if: r.id == input.id, then: {{call: plain}}}}", None, True),
        (
            f"{CHARGE}, {{update: t, key: input.id, set: {{s: r.id}}}}",
            "[{delete: t, key: input.id, where: row.s == input.id}]",
            True,
        ),
    ],
)
def test_a_result_has_a_variable_if_its_equality_can_matter(steps, peer, has_variable):
    slice_ = build_slice(f"[{steps}]", peer=peer, tables="t: {key: id, columns: {s: string}}")
    assert list_result_members(slice_)["shop.run"] == [(0, "id")] * has_variable


def find_error(fields, *values, operations=("run", "run"), **members):
    slice_ = build_slice(
        WRITE, fields=f"id: string, {fields}", is_request=False, peer=WRITE, inputs=2
    )
    names = slice_.operation.input.fields
    inputs = tuple(
        ScenarioInput(f"shop.{operation}", dict(zip(names, each, strict=True)))
        for operation, each in zip(operations, values, strict=False)
    )
    scenario = replace(Scenario(inputs, {"counters": {"n": 0}}), **members)
    return find_scenario_error(slice_, scenario, "must")


@pytest.mark.parametrize(
    ("fields", "values", "operations", "error"),
    [
        ("x: int", [(A, 1), (B, 1)], ("run", "run"), None),
        ("x: int", [(A, 1), (A, 1)], ("run", "run"), "agree on id"),
        ("x: int", [(A, 1), (A, 1)], ("run", "peer"), None),
        ("x: int", [(A, 1), (A, 2)], ("run", "peer"), "agree on id"),
        ("x: int", [(A, 1)], ("peer",), "must be of shop.run"),
        ("x: unique", [(A, A), (B, A)], ("run", "peer"), "agree on x"),
        ("x: {optional: unique}", [(A, None), (B, None)], ("run", "run"), None),
        ("x: sequence", [(A, 2), (B, 2)], ("run", "run"), "does not increase"),
        ("x: sequence", [(A, 2), (A, 2)], ("run", "peer"), None),
        ("x: {int: {max: 3}}", [(A, 4)], ("run",), "cannot be 4"),
        ("x: {list_of: unique}", [(A, 2, A, A)], ("run",), "agree on x[0], x[1]"),
        ("x: {list_of: unique}", [(A, 2, A, B), (B, 2, "c", A)], ("run", "run"), "agree on x"),
        ("x: {list_of: {k: bool}, key: k}", [(A, 2, True, True)], ("run",), "agree on x[0].k"),
        ("x: {list_of: {k: bool}, key: k}", [(A, 1, True, True)], ("run",), None),
    ],
)
def test_constraints_between_inputs(fields, values, operations, error):
    actual = find_error(fields, *values, operations=operations)
    assert actual is None if error is None else error in actual


@pytest.mark.parametrize(
    ("members", "error"),
    [
        ({"initial_rows": {"counters": {"n": 4}}}, "cannot start as 4"),
        ({"initial_rows": {"counters": None}}, "must be present"),
        ({"initial_rows": {}}, "exactly these tables"),
        ({"call_results": (CallResult(1, 0, {}),)}, "does not exist"),
        ({"call_results": (CallResult(0, 0, {}),)}, "is no call"),
        ({"string_order": (A, A)}, "twice"),
        ({"other_rows": (OtherRows("counters", (A,), {"n": 1}, 0),)}, "0 other rows"),
        ({"other_rows": (OtherRows("counters", (A,), {"n": "x"}),)}, "cannot start as 'x'"),
    ],
)
def test_other_parts_of_a_scenario(members, error):
    assert error in find_error("x: int", (A, 1), **members)


def test_only_may_admits_rows_of_later_times():
    slice_ = build_counter_slice("row.n + 1")
    inputs = (ScenarioInput("shop.run", {"a": 1, "b": 1, "id": A}),)
    scenario = Scenario(inputs, {"counters": {"n": 5}})
    assert find_scenario_error(slice_, scenario, "may") is None
    assert "cannot start as 5" in find_scenario_error(slice_, scenario, "must")


@pytest.mark.parametrize(
    ("default", "keyed", "is_valid"), [(0, 0, True), (-1, 0, False), (0, -1, False)]
)
def test_every_initial_row_meets_the_invariant(default, keyed, is_valid):
    tables = "t: {key: id, columns: {n: int}, invariant: row.n >= 0}"
    slice_ = build_slice("[{update: t, key: input.id, set: {n: 1}}]", tables=tables)
    inputs = (ScenarioInput("shop.run", {"id": A}),)
    scenario = Scenario(inputs, {"t": {"n": default}}, (KeyedRow("t", (A,), {"n": keyed}),))
    for semantics in ("may", "must"):
        assert (find_scenario_error(slice_, scenario, semantics) is None) == is_valid


def test_a_default_row_is_repaired_to_meet_the_invariant():
    columns = "{free: int, size: int, note: string}"
    tables = f"t: {{key: id, columns: {columns}, invariant: [row.free > 10, row.size > row.free]}}"
    slice_ = build_slice("[{update: t, key: input.id, set: {note: x}}]", tables=tables)
    scenario = Scenario(
        (ScenarioInput("shop.run", {"id": A}),), {"t": {"free": 0, "note": B, "size": 0}}
    )
    repaired = repair_default_rows(slice_, scenario, SliceDomains(slice_, "must").tables)
    assert repaired.initial_rows == {"t": {"free": 11, "note": B, "size": 12}}
