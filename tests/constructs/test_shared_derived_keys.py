"""An edit that widens a key which it shares with operations that it does not change."""

from pathlib import Path

import pytest

from tests.support.models import load_path, read_expected_verdicts
from tests.support.runs import run_command, run_model

BASE = """\
externals:
  log: {idempotency: by_key, once_per: step}
  psp: {idempotency: by_key, once_per: order_id}
services:
  a:
    operations:
      front:
        request: {fields: {id: string}, identity: id}
        steps: [{call: b.back, values: {id: 'derive(tag, input.id)'}}]
  b:
    operations:
      back:
        request: {fields: {id: string}, identity: id}
        steps: [{call: log, key: [back, input.id]}]
  c:
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id}
"""
NEW_CALL = "          - {call: log, key: [pay, input.order_id]}\n"
INBOX_BASE = """\
topics:
  orders: {fields: {id: string}, identity: id}
  refunds: {fields: {id: string}, identity: id}
services:
  a:
    operations:
      front:
        request: {fields: {id: string}, identity: id}
        steps: [{publish: refunds, values: {id: 'derive(tag, input.id)'}}]
  b:
    tables:
      inbox: {key: id, initial: absent, bookkeeping: true}
      totals: {key: id, initial: present, columns: {orders: int, refunds: int}}
    operations:
"""
SUBSCRIBER = """\
      count_NAME:
        subscribe: NAME
        steps:
          - transaction:
              - {insert: inbox, key: 'derive(NAME, input.id)', on_conflict: ignore, as: is_new}
              - {if: is_new, then: [{update: totals, key: all, set: {NAME: row.NAME + 1}}]}
"""


def check_edit(directory, base, edit):
    for name, text in (("base", base), ("edit", edit)):
        (directory / name).mkdir()
        (directory / name / "model.yaml").write_text(text)
    return run_command("check", "--jobs", 1, "--base", directory / "base", directory / "edit")


def test_new_subscriber_with_a_derived_identity_changes_no_table(tmp_path):
    base = INBOX_BASE + SUBSCRIBER.replace("NAME", "orders")
    result = check_edit(tmp_path, base, base + SUBSCRIBER.replace("NAME", "refunds"))
    assert "b.count_refunds/idempotency" in result.stdout
    assert "b.count_orders/rollout" not in result.stdout
    assert "weakened" not in result.stdout


def test_new_call_beside_a_derived_key_passes_the_gate(tmp_path):
    result = check_edit(tmp_path, BASE, BASE + NEW_CALL)
    assert result.returncode == 0, result.stdout


def test_removed_call_beside_a_derived_key_is_only_deleted_work(tmp_path):
    result = check_edit(tmp_path, BASE + NEW_CALL, BASE)
    assert "`call: log` is deleted" in result.stdout
    assert "1 regression against the base (1 weakened)" in result.stdout


@pytest.mark.parametrize(
    ("old", "new", "expected_text"),
    [
        ("psp, key: input.order_id", "psp, key: [v2, input.order_id]", "c.pay/rollout"),
        ("{order_id: string}", "{order_id: unique}", "the type of order_id changed"),
    ],
)
def test_widened_key_hides_no_other_change(tmp_path, old, new, expected_text):
    result = check_edit(tmp_path, BASE, BASE.replace(old, new) + NEW_CALL)
    assert (result.returncode in (1, 3), expected_text in result.stdout) == (True, True)


def test_key_that_becomes_derived_fails_the_rollout(tmp_path):
    edit = INBOX_BASE + SUBSCRIBER.replace("NAME", "orders")
    result = check_edit(tmp_path, edit.replace("'derive(orders, input.id)'", "input.id"), edit)
    assert "b.count_orders/rollout" in result.stdout


def is_hazard_found(name):
    path = Path(__file__).with_name("derived_key_hides_hazard") / f"{name}_bug.yaml"
    verdicts = {item.id: item.verdict for item in run_model(load_path(path)).obligations}
    (obligation_id,) = read_expected_verdicts(path)
    return verdicts[obligation_id] != "proven"


@pytest.mark.parametrize("name", ["lost_charge", "overwrite"])
def test_derived_key_of_a_table_hides_no_shared_provider_key(name):
    assert is_hazard_found(name)


@pytest.mark.xfail(strict=True, reason="the lint does not follow the parts of a widened key")
def test_derived_key_of_a_table_hides_no_other_hazard():
    assert is_hazard_found("mapping_row")
