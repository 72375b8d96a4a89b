"""The analysis of dead and version columns, and the search that relies on it."""

import itertools

import pytest

from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.search.lowering.dead_values import find_relevance
from retrycheck.semantics.properties.checks import build_checks
from retrycheck.slices.searches import ScenarioSearch
from tests.support import tiny_models
from tests.support.models import load_document
from tests.support.search_checks import REDUCTION_SETS, compare_with_plain_search

KEY = "input.account_id"
READ = {"read": "accounts", "key": KEY, "as": "account"}
LOCKED_READ = READ | {"for_update": True}
INBOX = {"insert": "inbox", "key": "input.event_id", "on_conflict": "ignore", "as": "inserted"}
CHECK = "row.version == account.version"


def create_update(assignments, **options):
    return {"update": "accounts", "key": KEY, "set": assignments, **options}


def build_slice(steps, requirement="idempotency", peer_steps=None, balance_type="int"):
    fields = {"event_id": "string", "account_id": "string", "amount": "int"}
    request = {"fields": fields, "identity": "event_id"}
    requires = {"idempotency": True, "serialization": {"key": "account_id"}}
    operations = {"post": {"request": request, "steps": steps, "requires": requires}}
    if peer_steps:
        operations["peer"] = {"request": request, "steps": peer_steps}
    tables = {
        "accounts": {"key": "account_id", "columns": {"balance": balance_type, "version": "int"}},
        "inbox": {"key": "event_id", "bookkeeping": True, "initial": "absent"},
    }
    document = {"services": {"bank": {"tables": tables, "operations": operations}}}
    return build_requirement_slice(load_document(document).model, f"bank.post/{requirement}")


def classify_columns(slice_):
    relevance = find_relevance(slice_, build_checks(slice_))
    return (
        {column.name for column in relevance.dead_columns},
        {column.name for column in relevance.version_columns},
    )


BOTH = {"balance", "version"}
INCREMENT = {"version": "row.version + 1"}
DEPOSIT = {"balance": "row.balance + input.amount"}
CASES = {
    "increment": ([create_update({"balance": "row.balance + 1"})], BOTH, set()),
    "amount": ([create_update(DEPOSIT)], BOTH, set()),
    "amount_from_column": (
        [create_update({"balance": "row.balance + row.version"})],
        {"balance"},
        set(),
    ),
    "unlocked_copy_with_amount": (
        [READ, create_update({"balance": "account.balance + input.amount"})],
        {"version"},
        set(),
    ),
    "locked_copy": (
        [{"transaction": [LOCKED_READ, create_update({"balance": "account.balance + 1"})]}],
        BOTH,
        set(),
    ),
    "unlocked_copy": (
        [READ, create_update({"balance": "account.balance + 1"})],
        {"version"},
        set(),
    ),
    "copy_locked_earlier": (
        [{"transaction": [LOCKED_READ]}, create_update({"balance": "account.balance + 1"})],
        {"version"},
        set(),
    ),
    "compared": (
        [create_update({"balance": "row.balance - 1"}, where="row.balance > 0")],
        {"version"},
        set(),
    ),
    "flows_into_compared": (
        [create_update({"balance": "row.version", **INCREMENT}, where="row.balance > 0")],
        set(),
        set(),
    ),
    "version": ([READ, create_update(INCREMENT, where=CHECK)], BOTH, {"version"}),
    "version_from_copy": (
        [READ, create_update({"version": "account.version + 1"}, where=CHECK)],
        BOTH,
        {"version"},
    ),
    "decreasing_version": (
        [
            READ,
            create_update({"version": "row.version - 1"}, where=CHECK),
            create_update(INCREMENT),
        ],
        {"balance"},
        set(),
    ),
    "deleted_version": (
        [READ, create_update(INCREMENT, where=CHECK), {"delete": "accounts", "key": KEY}],
        {"balance"},
        set(),
    ),
    "version_of_another_row": (
        [READ | {"key": "input.event_id"}, create_update(INCREMENT, where=CHECK)],
        {"balance"},
        set(),
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_classification(name):
    steps, dead_columns, version_columns = CASES[name]
    assert classify_columns(build_slice(steps)) == (dead_columns, version_columns)


ADDING_STEPS = {
    "update": [create_update(DEPOSIT)],
    "two_amounts": [create_update(DEPOSIT | {"version": "row.version - (input.amount - 1)"})],
    "beside_assignment": [create_update(DEPOSIT | {"version": "input.amount"})],
    "upsert": [
        {"insert": "accounts", "key": KEY, "values": {"balance": "input.amount", "version": 0}}
        | {"on_conflict": "update", "set": DEPOSIT}
    ],
    "mysql": [
        {
            "isolation": "mysql_repeatable_read",
            "transaction": [
                LOCKED_READ,
                create_update({"balance": "account.balance + input.amount"}),
            ],
        }
    ],
}


@pytest.mark.parametrize("name", ADDING_STEPS)
@pytest.mark.parametrize("balance_type", ["int", {"optional": "int"}], ids=["int", "optional"])
@pytest.mark.parametrize("condition", ["input.amount == 0", "input.amount != 0"])
def test_dead_column_changes_only_by_a_nonzero_amount(name, balance_type, condition):
    steps = [{"if": condition, "then": ADDING_STEPS[name]}]
    slice_ = build_slice(steps, balance_type=balance_type)
    assert "balance" in classify_columns(slice_)[0]
    scenario_search = ScenarioSearch(slice_, "may", use_reductions=True)
    assert compare_with_plain_search(scenario_search, REDUCTION_SETS, 12, 8 << 20) > 0


def iter_versioned_handlers():
    """Yield optimistic and fenced handlers, correct and not."""
    bump = create_update(INCREMENT, bookkeeping=True)
    beginnings = ([READ], [bump, READ], [READ, bump], [{"transaction": [bump, READ]}])
    assignments = ({"balance": "row.balance + 1"}, {"balance": "account.balance + 1", **INCREMENT})
    conditions = (CHECK, "row.version != account.version")
    for beginning, changes, condition in itertools.product(beginnings, assignments, conditions):
        write = create_update(changes, where=condition, **{"as": "written"})
        guarded = [write, {"if": "not written", "then": [{"fail": "conflict"}]}]
        yield [*beginning, write]
        yield [*beginning, {"transaction": [INBOX, {"if": "inserted", "then": guarded}]}]


@pytest.mark.parametrize("steps", list(iter_versioned_handlers()))
@pytest.mark.parametrize("requirement", ["idempotency", "serialization"])
def test_version_columns_keep_the_findings(steps, requirement):
    slice_ = build_slice(steps, requirement, peer_steps=[create_update(INCREMENT)])
    assert classify_columns(slice_)[1] == {"version"}
    scenario_search = ScenarioSearch(slice_, "may", use_reductions=True)
    assert compare_with_plain_search(scenario_search, REDUCTION_SETS, 12, 8 << 20) > 0


@pytest.mark.parametrize("steps", list(iter_versioned_handlers()))
def test_version_columns_keep_the_races(steps):
    slice_ = build_slice(steps, "race_freedom", peer_steps=[create_update(INCREMENT)])
    scenario_search = ScenarioSearch(slice_, "may", use_reductions=True)
    assert compare_with_plain_search(scenario_search, REDUCTION_SETS[-3:], 6, 8 << 20) > 0


@pytest.mark.parametrize(
    ("steps", "dead_columns", "version_columns"),
    [
        ([create_update({"balance": "row.balance + 1"})], BOTH, set()),
        ([LOCKED_READ, create_update({"balance": "account.balance + 1"})], BOTH, {"balance"}),
        ([READ, create_update({"balance": "account.balance + 1"})], {"version"}, set()),
        ([READ, create_update(INCREMENT, where=CHECK)], BOTH, {"version"}),
        ([READ, create_update(INCREMENT, where=f"not ({CHECK})")], {"balance"}, set()),
    ],
    ids=["increment", "locked copy", "unlocked copy", "version check", "negated check"],
)
def test_race_freedom_observes_the_values_that_can_be_stale(steps, dead_columns, version_columns):
    slice_ = build_slice([{"transaction": steps}], "race_freedom")
    assert classify_columns(slice_) == (dead_columns, version_columns)


@pytest.mark.parametrize(
    ("steps", "inert_indexes", "tables"),
    [
        ("{insert: log, key: input.id}", [0], set()),
        ("{insert: log, key: input.id}, {read: log, key: all}", [], set()),
        ("{insert: empty, key: fresh()}", [0], set()),
        ("{insert: empty, key: fresh()}, {delete: empty, key: input.id}", [], set()),
        ("{publish: sent, values: {id: fresh(), note: x}}", [0], set()),
        ("{let: {id: fresh()}}, {publish: sent, values: {id: id, note: x}}", [], set()),
        ("{UPSERT, set: {n: row.n + 1}}", [], {"empty"}),
        ("{UPSERT, set: {n: 1}}", [], set()),
        ("{UPSERT, set: {n: row.n + 1}, where: row.n < 5}", [], set()),
    ],
)
def test_inert_steps_and_unobserved_tables(steps, inert_indexes, tables):
    upsert = "insert: empty, key: all, values: {n: 1}, on_conflict: update"
    slice_ = tiny_models.build_slice(f"[{steps.replace('UPSERT', upsert)}]")
    relevance = find_relevance(slice_, build_checks(slice_))
    assert [each.index for each in relevance.inert_steps] == inert_indexes
    assert relevance.unobserved_tables == tables
    scenario_search = ScenarioSearch(slice_, "may", use_reductions=True)
    assert compare_with_plain_search(scenario_search, REDUCTION_SETS, 2, 8 << 20) > 0
