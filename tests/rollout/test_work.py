"""The comparison of the steps of an edit with those of its base. The labels are model-labelled."""

import pytest

from retrycheck.rollout.releases import pair_releases
from retrycheck.rollout.work.comparison import iter_work_losses
from tests.support.models import load_text

TEMPLATE = """
topics:
  orders:
    fields:
      id: string
      account: string
      amount: int
      is_vip: bool
      version: sequence
      items: {list_of: {id: unique, is_ok: bool}}
    identity: id
  paid: {fields: {id: string, state: string}, identity: id}
externals:
  psp: {idempotency: by_key, once_per: step, outcomes: [ok, declined], failed_outcomes: declined}
  carrier: {idempotency: by_key, once_per: step}
services:
  shop:
    tables:
      inbox: {key: id, bookkeeping: true}
      log: {key: id, bookkeeping: true}
      limits: {key: id, initial: present}
      accounts: {key: id, columns: {balance: int, version: int, status: [open, held, closed]}}
    operations:
      pay:
        subscribe: orders
        requires: {%s}
        steps: [%s]
"""
CHARGE = "{call: psp, key: input.id, as: charge}"
SHIP = "{call: carrier, key: input.id}"
CLAIM = "{insert: inbox, key: input.id, on_conflict: ignore, as: is_new}"
READ = "{read: accounts, key: input.account, as: account}"
LOCKING_READ = READ.replace("as:", "for_update: true, as:")
OTHER_READ = "{read: accounts, key: input.id, as: other}"
CREATE = "{insert: accounts, key: input.account, on_conflict: ignore}"
LOG = "{insert: log, key: input.id, on_conflict: ignore}"
STOP = "{return: ok}"


def build_if(condition, *steps, otherwise=""):
    return f"{{if: {condition}, then: [{', '.join(steps)}], else: [{otherwise}]}}"


def build_update(where="true", assignments="status: held", binding="is_updated"):
    options = f"where: {where}, set: {{{assignments}}}, as: {binding}"
    return f"{{update: accounts, key: input.account, {options}}}"


def build_transaction(*steps, isolation="read_committed"):
    return f"{{transaction: [{', '.join(steps)}], isolation: {isolation}}}"


def build_lock(name, *steps):
    return f"{{lock: {name}, key: input.account, lifetime: session, steps: [{', '.join(steps)}]}}"


def build_publish(state):
    return f"{{publish: paid, outbox: events, values: {{id: input.id, state: {state}}}}}"


def list_reasons(old_steps, steps, requires="", template=TEMPLATE):
    base, edit = (load_text(template % (requires, ", ".join(s))).model for s in (old_steps, steps))
    return [loss.reason for loss in iter_work_losses(pair_releases(base, edit))]


UPDATE, PUBLISH = build_update(), build_publish("done")
IS_OK, IS_OPEN = "charge.outcome == ok", "row.status == open"
SHIP_IF_PAID = [CHARGE, build_if(IS_OK, SHIP)]
GUARDED = [build_transaction(CLAIM, build_if("is_new", UPDATE))]
RETRY_IF_ABSENT = [UPDATE, build_if("not is_updated", "{fail: early}")]
BOTH_RESULTS = [CHARGE, build_if(IS_OK, PUBLISH, otherwise=build_publish("failed"))]

UPSERT = CREATE.replace("on_conflict: ignore", "values: {balance: 0}, on_conflict: update")
INSERT, DELETE = UPSERT.replace("update}", "ignore}"), "{delete: accounts, key: input.account}"
SHIP_ITEM = "{call: carrier, key: [input.id, item.id]}"
SKIP_HELD = [READ, build_if("account.status == held", STOP)]
SKIP_OTHER_HELD = [OTHER_READ, build_if("other.status == held", STOP)]
READ_LIMITS = "{read: limits, key: input.account, as: limit}"


def build_loop(*steps):
    return f"{{for_each: input.items, as: item, steps: [{', '.join(steps)}]}}"


def build_chosen_state(condition):
    choice = build_if(condition, "{let: {state: paid}}", otherwise="{let: {state: failed}}")
    return [CHARGE, choice, build_publish("state")]


HARMLESS_EDITS = {
    "upsert for two writes": ([CREATE, build_update(assignments="balance: 0")], [UPSERT]),
    "skip in a loop": ([build_loop(SHIP_ITEM)], [build_loop(build_if("item.is_ok", SHIP_ITEM))]),
    "swapped tests of two rows": (
        [*SKIP_HELD, *SKIP_OTHER_HELD, SHIP],
        [*SKIP_OTHER_HELD, *SKIP_HELD, SHIP],
    ),
    "value in branches": (
        build_chosen_state(IS_OK),
        [CHARGE, build_if(IS_OK, build_publish("paid"), otherwise=build_publish("failed"))],
    ),
    "early return": (SHIP_IF_PAID, [CHARGE, build_if("charge.outcome == declined", STOP), SHIP]),
    "flag": (
        SHIP_IF_PAID,
        [CHARGE, build_if(IS_OK, "{let: {go: true}}"), build_if("go == true", SHIP)],
    ),
    "narrower": (SHIP_IF_PAID, [CHARGE, build_if(f"{IS_OK} and input.is_vip", SHIP)]),
    "swap in a transaction": (
        [build_transaction(UPDATE, PUBLISH)],
        [build_transaction(PUBLISH, UPDATE)],
    ),
    "later publish": ([PUBLISH, SHIP], [SHIP, PUBLISH]),
    "swap": ([CHARGE, SHIP], [SHIP, CHARGE]),
    "where for if": (
        [READ, build_if("exists(account) and account.status == open", UPDATE)],
        [build_update(IS_OPEN)],
    ),
    "implied presence": (
        [READ, build_if("exists(account) and account.status == open", SHIP)],
        [READ, build_if("account.status == open", SHIP)],
    ),
    "further status": ([build_update(IS_OPEN)], [build_update("row.status != closed")]),
    "threshold": ([build_update("row.balance > 0")], [build_update("row.balance + 9 > 0")]),
    "other field": ([build_if("input.amount > 9", SHIP)], [build_if("input.is_vip", SHIP)]),
    "negated field": ([build_if("input.is_vip", SHIP)], [build_if("not input.is_vip", SHIP)]),
    "mirrored version": (
        [build_update("row.version < input.version")],
        [build_update("not (input.version <= row.version)")],
    ),
    "claim that fails": (GUARDED, [build_transaction("{insert: inbox, key: input.id}", UPDATE)]),
    "rollback for guard": (
        GUARDED,
        [build_transaction(UPDATE, CLAIM, build_if("not is_new", "{return: ok, rollback: true}"))],
    ),
    "merged branches": ([build_if("input.is_vip", SHIP, otherwise=SHIP)], [SHIP]),
    "merged values": (BOTH_RESULTS, [CHARGE, build_publish("charge.outcome")]),
    "merged updates": (
        [UPDATE, build_update(assignments="balance: 0", binding="is_reset")],
        [build_update(assignments="status: held, balance: 0")],
    ),
    "other lock": ([build_lock("first", UPDATE)], [build_lock("second", UPDATE)]),
    "increment for row lock": (
        [build_transaction(LOCKING_READ, build_update(assignments="balance: account.balance + 1"))],
        [build_update(assignments="balance: row.balance + 1")],
    ),
    "other operand": (
        [build_update(assignments="balance: row.balance + input.amount")],
        [build_update(assignments="balance: row.balance + input.version")],
    ),
    "deleted log": ([LOG, SHIP], [SHIP]),
}
WEAKENING_EDITS = {
    "publish before a call": ([SHIP, PUBLISH], [PUBLISH, SHIP], "now precedes `call: carrier`"),
    "publish before a write": (
        [UPDATE, build_transaction(PUBLISH)],
        [build_transaction(PUBLISH), UPDATE],
        "now precedes `update: accounts`",
    ),
    "return in a loop": ([build_loop(SHIP_ITEM)], [build_loop(SHIP_ITEM, STOP)], "new `return`"),
    "return for a skip": (
        [build_loop(build_if("item.is_ok", SHIP_ITEM))],
        [build_loop(build_if("not item.is_ok", STOP), SHIP_ITEM)],
        "new `return`",
    ),
    "literal for a field": (
        [build_update(assignments="balance: input.amount")],
        [build_update(assignments="balance: 0")],
        "no longer computes balance from input.amount",
    ),
    "assignment for an increment": (
        [build_update(assignments="balance: row.balance + input.amount")],
        [build_update(assignments="balance: input.amount")],
        "no longer computes balance from accounts.balance",
    ),
    "upsert for insert": ([INSERT], [UPSERT], "now overwrites a row"),
    "upsert for update": ([build_update(assignments="balance: 0")], [UPSERT], "now creates rows"),
    "insert without its column": ([INSERT], [CREATE], "no longer sets balance"),
    "column assigned to itself": (
        [UPDATE],
        [build_update(assignments="status: row.status")],
        "no longer sets status",
    ),
    "delete after insert": ([DELETE, INSERT], [INSERT, DELETE], "followed by the delete"),
    "test of a second row": (
        [*SKIP_HELD, *SKIP_OTHER_HELD, SHIP],
        [*SKIP_HELD, SHIP],
        "test of accounts.status",
    ),
    "return for a permanent row": (
        [SHIP],
        [READ_LIMITS, build_if("exists(limit)", STOP), SHIP],
        "never takes effect",
    ),
    "value of the other outcome": (
        build_chosen_state(IS_OK),
        build_chosen_state("charge.outcome != ok"),
        "that chose state",
    ),
    "deleted call": ([CHARGE, SHIP], [CHARGE], "`call: carrier` is deleted"),
    "deleted branch": (
        [build_if("input.is_vip", SHIP, otherwise=SHIP)],
        [build_if("input.is_vip", SHIP)],
        "is deleted",
    ),
    "one result for both": (BOTH_RESULTS, [CHARGE, PUBLISH], "is deleted"),
    "deleted assignment": (
        [build_update(assignments="status: held, balance: 0")],
        [UPDATE],
        "no longer sets balance",
    ),
    "rolled back": (
        [build_transaction(PUBLISH)],
        [build_transaction(PUBLISH, "{return: ok, rollback: true}")],
        "rolled back",
    ),
    "untested outcome": (SHIP_IF_PAID, [CHARGE, SHIP], "outcome of psp"),
    "before the test": (SHIP_IF_PAID, [SHIP, CHARGE], "outcome of psp"),
    "bypass": (SHIP_IF_PAID, [CHARGE, build_if(f"{IS_OK} or input.is_vip", SHIP)], "outcome"),
    "copy in else": (SHIP_IF_PAID, [CHARGE, build_if(IS_OK, SHIP, otherwise=SHIP)], "outcome"),
    "timeout admitted": (
        [CHARGE, build_if("charge.outcome != declined", SHIP)],
        [
            CHARGE.replace("as:", "on_timeout: [], as:"),
            build_if("charge.outcome != declined", SHIP),
        ],
        "outcome of psp",
    ),
    "no claim": (GUARDED, [build_transaction(CLAIM, UPDATE)], "whether inbox has the key"),
    "no status": ([build_update(IS_OPEN)], [UPDATE], "accounts.status"),
    "inverted status": ([build_update(IS_OPEN)], [build_update("row.status != open")], "status"),
    "field for column": (
        [build_update("row.balance >= input.amount")],
        [build_update("input.amount > 0")],
        "accounts.balance",
    ),
    "any other version": (
        [build_update("row.version < input.version")],
        [build_update("row.version != input.version")],
        "accounts.version",
    ),
    "if for where": (
        [build_update(IS_OPEN)],
        [READ, build_if("account.status == open", UPDATE)],
        "its own `where`",
    ),
    "second row lock": (
        [
            build_transaction(
                LOCKING_READ, OTHER_READ.replace("as:", "for_update: true, as:"), UPDATE
            )
        ],
        [build_transaction(LOCKING_READ, OTHER_READ, UPDATE)],
        "the row lock of accounts",
    ),
    "update before its insert": ([CREATE, UPDATE], [UPDATE, CREATE], "the insert of its row"),
    "deleted record": (
        [LOG, "{read: log, key: input.id}", SHIP],
        ["{read: log, key: input.id}", SHIP],
        "still read",
    ),
    "no lock": ([build_lock("account", UPDATE)], [UPDATE], "`lock: account`"),
    "lower isolation": (
        [build_transaction(READ, UPDATE, isolation="serializable")],
        [build_transaction(READ, UPDATE, isolation="snapshot")],
        "`isolation: serializable`",
    ),
    "after the commit": (
        [build_transaction(UPDATE, PUBLISH)],
        [build_transaction(UPDATE), build_transaction(PUBLISH)],
        "no longer commits together",
    ),
    "return for fail": (RETRY_IF_ABSENT, [UPDATE, build_if("not is_updated", STOP)], "`fail`"),
    "no fail": (RETRY_IF_ABSENT, [UPDATE], "`fail`"),
}


@pytest.mark.parametrize("name", HARMLESS_EDITS)
def test_harmless_edit_loses_nothing(name):
    assert list_reasons(*HARMLESS_EDITS[name]) == []


@pytest.mark.parametrize("name", WEAKENING_EDITS)
def test_lost_work_or_protection_is_named(name):
    old_steps, steps, expected_text = WEAKENING_EDITS[name]
    assert expected_text in " ".join(list_reasons(old_steps, steps))


@pytest.mark.parametrize(
    ("steps", "is_lost"),
    [
        ([READ], True),
        ([READ, build_if("account.status == held", "{return: frozen}")], False),
        ([READ, build_if("account.status != held", STOP), "{return: refused}"], False),
        ([READ, build_if("account.status == held", "{fail: later}")], False),
    ],
)
def test_status_of_a_request_is_lost_only_with_its_test(steps, is_lost):
    old_steps = [READ, build_if("account.status == held", "{return: held}")]
    request = "request: {fields: {id: string, account: string}, identity: id}"
    reasons = list_reasons(
        old_steps, steps, template=TEMPLATE.replace("subscribe: orders", request)
    )
    assert reasons == ["it no longer tests accounts.status, and never returns `held`"] * is_lost


def test_other_provider_key_is_a_loss_only_under_an_opt_out_of_idempotency():
    edit = [SHIP], [SHIP.replace("input.id", "[ship, input.id]")]
    assert list_reasons(*edit) == []
    assert "gets another key" in list_reasons(*edit, "idempotency: false")[0]


def test_unreachable_copy_of_an_update_creates_no_row():
    steps = [build_if("input.amount > 1", build_if("input.amount <= 1", UPDATE, STOP)), UPDATE]
    assert list_reasons(steps, [LOG, *steps]) == []


def test_operation_beyond_the_limit_of_tests_fails_closed():
    exits = [build_if(f"input.amount == {number}", STOP) for number in range(301)]
    assert "too many to compare" in list_reasons([*exits, SHIP], [*exits, SHIP, LOG])[0]
    assert list_reasons([*exits[:280], SHIP], [*exits[1:280], SHIP, LOG]) == []
