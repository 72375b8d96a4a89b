"""Edits behind a known finding, and edits that delete a test for `null`."""

import pytest

from retrycheck.report import shared_definitions
from tests.support.reports import compare_reports, get_exit_code, render_files

TEXT = """
topics:
  orders: {fields: {order_id: string, token: string, amount: int}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    tables:
      inbox: {key: id, bookkeeping: true}
      accounts: {key: id, columns: {total: int, reference: string}, initial: present}
      flags: {key: id, columns: {payment: [open, closed], mail: [open, closed]}, initial: present}
      profiles: {key: id, columns: {total: int}, initial: present}
    operations:
      charge:
        subscribe: orders
        steps: [STEPS]
        requires: {race_freedom: false, recoverability: false}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
"""
FEE = "{call: psp, values: {purpose: fee}}"
CHARGE = "{call: psp, values: {purpose: freight}}"
KEYED_CHARGE = "{call: psp, key: input.order_id, values: {purpose: freight}}"
CLAIM = "{insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}"
GUARDED_CHARGE = f"{CLAIM}, {{if: is_new, then: [{CHARGE}]}}"
INCREMENT = "{update: accounts, key: input.token, set: {total: row.total + 1}}"
GUARDED_INCREMENT = f"{CLAIM}, {{if: is_new, then: [{INCREMENT.replace('1', '2')}]}}"
ASSIGNMENT = "{update: accounts, key: input.order_id, set: {total: input.amount}}"
READ = "{read: accounts, key: input.order_id, as: account}"
COLUMN_TEST = "{if: account.reference == null, then: {return: ok}}"
COLUMN_USE = "{call: psp, key: account.reference}"
FIELD_TEST = "{if: input.token == null, then: {return: ok}}"
FIELD_USE = "{call: psp, key: input.token}"


def render_steps(*steps, renames=(), edit=("", "")):
    text = TEXT.replace("STEPS", ", ".join(steps)).replace(*edit)
    for name in renames:
        text = text.replace(name, f"new_{name}")
    return render_files({"model.yaml": text.encode()})


@pytest.fixture(autouse=True, params=["repeated", "shared"])
def definition_layout(request, monkeypatch):
    if request.param == "shared":
        for name in ("_MIN_LIST_REFERENCE_COUNT", "_MIN_DIGEST_REFERENCE_COUNT"):
            monkeypatch.setattr(shared_definitions, name, 0)


def list_weakenings(base_json, report_json):
    changes = compare_reports(base_json, report_json).values()
    return [cause for change in changes if change.kind == "weakened" for cause in change.causes]


@pytest.mark.parametrize(
    ("base_steps", "steps"),
    [
        ([FEE], [FEE, CHARGE]),
        ([FEE], [CHARGE, FEE]),
        ([FEE], [FEE, FEE]),
        ([FEE, KEYED_CHARGE], [FEE, CHARGE]),
        ([FEE, KEYED_CHARGE], [FEE, KEYED_CHARGE.replace("input.order_id", "fresh()")]),
        ([FEE, GUARDED_CHARGE], [FEE, CLAIM, CHARGE]),
        ([FEE, GUARDED_CHARGE], [FEE, GUARDED_CHARGE.replace("input.order_id", "fresh()")]),
        ([INCREMENT, ASSIGNMENT], [INCREMENT, ASSIGNMENT.replace("input.amount", "row.total + 2")]),
    ],
)
def test_second_bug_behind_a_known_finding_fails_the_gate(base_steps, steps):
    base_json, report_json = render_steps(*base_steps), render_steps(*steps)
    # Each call has a finding of its own, and the writes to a table share one.
    assert get_exit_code(report_json, base_json) == (1 if FEE in steps else 3)
    assert any("would hide" in text for text in list_weakenings(base_json, report_json))


@pytest.mark.parametrize(
    ("base_steps", "steps"),
    [
        ([FEE], [FEE.replace("fee", "tax, amount: input.amount")]),
        ([FEE], [FEE, KEYED_CHARGE]),
        ([FEE, CHARGE], [CHARGE, FEE]),
        ([FEE, CHARGE], [FEE, KEYED_CHARGE]),
        ([FEE, CHARGE], [FEE, GUARDED_CHARGE]),
        ([FEE, GUARDED_CHARGE], [GUARDED_CHARGE, FEE]),
        ([FEE, GUARDED_CHARGE], [FEE, CLAIM, "{if: not is_new, then: {return: ok}}", CHARGE]),
        ([FEE, GUARDED_CHARGE], [FEE, ASSIGNMENT, GUARDED_CHARGE]),
    ],
)
def test_edit_that_exposes_no_further_step_is_no_weakening(base_steps, steps):
    assert list_weakenings(render_steps(*base_steps), render_steps(*steps)) == []


KEYED_FEE = FEE.replace("values", "key: input.order_id, values")
SECOND_INCREMENT = ASSIGNMENT.replace("input.amount", "row.total + 2")


@pytest.mark.parametrize(
    ("base_steps", "steps", "expected_code"),
    [
        ([FEE, KEYED_CHARGE], [KEYED_FEE, CHARGE], 1),
        ([FEE, KEYED_CHARGE], [CHARGE], 1),
        ([FEE, GUARDED_CHARGE], [CHARGE], 1),
        ([FEE, KEYED_CHARGE], [CHARGE.replace("freight", "shipping")], 3),
        ([INCREMENT, GUARDED_INCREMENT], [INCREMENT.replace("1", "2")], 3),
        ([INCREMENT, ASSIGNMENT], [SECOND_INCREMENT], 3),
        ([INCREMENT, ASSIGNMENT], [INCREMENT], 0),
        ([FEE, KEYED_CHARGE], [FEE.replace("fee", "tax"), KEYED_CHARGE], 0),
        ([FEE, KEYED_CHARGE], [KEYED_CHARGE, FEE], 0),
    ],
)
def test_fix_of_one_step_excuses_no_bug_in_another(base_steps, steps, expected_code):
    assert get_exit_code(render_steps(*steps), render_steps(*base_steps)) == expected_code


def test_accepted_finding_that_moves_to_another_call_is_a_weakening():
    entry = "{requirement: idempotency, target: psp, reason: The fee is refunded.}"
    edit = ("        requires:", f"        accept: [{entry}]\n        requires:")
    base_json = render_steps(FEE, KEYED_CHARGE, edit=edit)
    assert get_exit_code(render_steps(KEYED_FEE, CHARGE, edit=edit), base_json) == 3


FLAGGED_INCREMENT = """{transaction: [
  {read: flags, key: input.order_id, for_update: true, as: flag},
  {if: flag.payment == open, then: [
    {update: accounts, key: input.order_id, set: {total: row.total + 2}},
    {update: flags, key: input.order_id, set: {payment: closed}}]}]}"""


@pytest.mark.parametrize(
    ("old", "new", "expected_code"),
    [
        ("flag.payment", "flag.mail", 3),
        ("== open", "== closed", 3),
        ("{payment: closed}", "{mail: closed}", 3),
        ("{payment: closed}", "{payment: open}", 3),
        (",\n    {update: flags, key: input.order_id, set: {payment: closed}}", "", 3),
        ("{payment: closed}", "{payment: closed, mail: closed}", 0),
    ],
)
def test_edit_of_a_guard_column_behind_a_known_finding(old, new, expected_code):
    base_json = render_steps(INCREMENT, FLAGGED_INCREMENT)
    edited = FLAGGED_INCREMENT.replace(old, new)
    assert get_exit_code(render_steps(INCREMENT, edited), base_json) == expected_code
    has_duplicate = get_exit_code(render_steps(edited), render_steps(FLAGGED_INCREMENT)) == 1
    assert has_duplicate == bool(expected_code)


def add_peer(step):
    return "runtime:", f"      other: {{subscribe: orders, steps: [{step}]}}\nruntime:"


@pytest.mark.parametrize(
    ("known_step", "guarded_step", "failing_code"),
    [(FEE, GUARDED_CHARGE, 1), (INCREMENT, GUARDED_INCREMENT, 3)],
    ids=["call", "write"],
)
@pytest.mark.parametrize(
    ("edit", "undoes_guard"),
    [
        (add_peer("{delete: inbox, key: input.order_id}"), True),
        (add_peer("{insert: inbox, key: input.token, on_conflict: ignore}"), False),
        (add_peer("{update: profiles, key: input.order_id, set: {total: input.amount}}"), False),
        (("bookkeeping: true", "bookkeeping: true, retention: 1h"), True),
        (("bookkeeping: true", "bookkeeping: true, unique: false"), True),
    ],
)
def test_edit_outside_the_operation_can_undo_a_guard(
    edit, undoes_guard, known_step, guarded_step, failing_code
):
    steps = (known_step, guarded_step.replace(", on_conflict: ignore", ""))
    base_json, report_json = render_steps(*steps), render_steps(*steps, edit=edit)
    changed_ids = {change_id for change_id, _ in compare_reports(base_json, report_json)}
    assert ("billing.charge/idempotency" in changed_ids) == undoes_guard
    if undoes_guard:
        assert get_exit_code(report_json, base_json) == failing_code


@pytest.mark.parametrize("steps", [(FEE, GUARDED_CHARGE), (INCREMENT, ASSIGNMENT)])
def test_loss_of_a_fact_can_expose_a_step_but_a_stronger_fact_cannot(steps):
    strong_json = render_steps(*steps, edit=("at_least_once", "until_acknowledged"))
    assert get_exit_code(render_steps(*steps), strong_json) == 3
    assert get_exit_code(strong_json, render_steps(*steps)) == 0


def test_renames_expose_no_step():
    steps = (FEE, GUARDED_CHARGE, INCREMENT, ASSIGNMENT, FIELD_TEST, READ, COLUMN_TEST)
    steps += (FLAGGED_INCREMENT,)
    names = (
        "flags",
        "payment",
        "psp",
        "inbox",
        "accounts",
        "is_new",
        "order_id",
        "token",
        "reference",
        "charge",
    )
    assert get_exit_code(render_steps(*steps, renames=names), render_steps(*steps)) == 0


@pytest.mark.parametrize("renames", [(), ("token", "reference")])
@pytest.mark.parametrize(
    ("test", "use", "subject"),
    [(COLUMN_TEST, COLUMN_USE, "reference"), (FIELD_TEST, FIELD_USE, "token")],
)
def test_deleting_the_last_test_for_null_is_a_weakening(test, use, subject, renames):
    tested_json, untested_json = (
        render_steps(READ, test, use),
        render_steps(READ, use, renames=renames),
    )
    (text,) = list_weakenings(tested_json, untested_json)
    assert f"{subject} is no longer tested for null" in text
    assert list_weakenings(untested_json, tested_json) == []
    assert list_weakenings(tested_json, render_steps(READ, KEYED_CHARGE)) == []
