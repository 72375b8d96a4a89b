"""An edit that only renames or respells passes the gate, whatever findings its base has."""

import json

import pytest

from retrycheck.rollout.equivalence import is_equivalent_edit
from retrycheck.rollout.releases import pair_releases
from tests.rollout.test_work import TEMPLATE, WEAKENING_EDITS
from tests.support.models import load_text
from tests.support.rewrites import REWRITES, Case, parse_document
from tests.support.runs import run_command

TEXT = """
topics:
  orders: {fields: {id: string, other_id: string, version: int, is_vip: bool}, identity: id}
  paid: {fields: {id: string}, identity: id}
externals:
  psp: {idempotency: none, once_per: id, outcomes: [ok, declined], failed_outcomes: declined}
flows:
  sale: {key: id, counters: [charged], invariant: row.charged <= 1}
services:
  billing:
    tables: {charges: {key: id, columns: {version: int, is_done: bool}, bookkeeping: true}}
    operations:
      charge:
        subscribe: orders
        steps:
          - {read: charges, key: input.id, as: seen}
          - {if: seen.is_done, then: {return: ok}}
          - {call: psp, as: payment, counts: {sale.charged: input.id}}
          - if: payment.outcome != declined
            then:
              - update: charges
                key: input.id
                where: row.version < input.version
                set: {is_done: true}
              - {publish: paid, values: {id: input.id}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
"""
SPELLINGS = (
    "bind_operands",
    "bind_literals",
    "swap_operands",
    "negate_comparisons",
    "compare_with_true",
    "set_flags",
    "swap_branches",
    "move_steps_into_else",
    "return_early",
    "add_fields",
)


def is_equivalent(base_text, text):
    return is_equivalent_edit(pair_releases(load_text(base_text).model, load_text(text).model))


def rewrite_text(*names):
    case = Case(parse_document(TEXT), {})
    case.list_steps()
    for name in names:
        REWRITES[name](case)
    return json.dumps(case.document)


@pytest.mark.parametrize("name", SPELLINGS)
def test_spelling_is_equivalent_in_both_directions(name):
    assert is_equivalent(TEXT, rewrite_text(name))
    assert is_equivalent(rewrite_text(name), TEXT) == (name != "add_fields")


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("read: charges, key: input.id", "read: charges, key: input.other_id"),
        ("row.version < input.version", "input.version < row.version"),
        ("if: seen.is_done", "if: seen.is_done != false"),
        ("- {call: psp", "- {if: input.other_id == null, then: []}\n          - {call: psp"),
        ("!= declined", "== declined"),
        ("{return: ok}", "{fail: later}"),
        ("is_done: true", "is_done: false"),
        ("sale.charged: input.id", "sale.charged: input.other_id"),
        ("row.charged <= 1", "row.charged <= 2"),
        ("at_least_once", "at_most_once"),
        ("other_id: string", "other_id: unique"),
        (", bookkeeping: true", ""),
        ("idempotency: none", "idempotency: by_key"),
        ("subscribe: orders", "subscribe: orders\n        requires: {idempotency: false}"),
        ("subscribe: orders", "subscribe: orders\n        bounds: {retries: 1}"),
        ("as: payment,", "as: payment, on_timeout: [],"),
        ("values: {id: input.id}}", "values: {id: input.id}, bookkeeping: true}"),
        (
            "steps:",
            "accept: {requirement: idempotency, target: psp, reason: Known.}\n        steps:",
        ),
    ],
)
def test_other_edit_is_not_equivalent(old, new):
    assert not is_equivalent(TEXT, TEXT.replace(old, new))


@pytest.mark.parametrize("name", WEAKENING_EDITS)
def test_weakening_is_not_equivalent(name):
    old_steps, steps, _ = WEAKENING_EDITS[name]
    assert not is_equivalent(*(TEMPLATE % ("", ", ".join(each)) for each in (old_steps, steps)))


def test_respelled_guard_of_a_known_double_charge_passes(tmp_path):
    (tmp_path / "base.yaml").write_text(TEXT)
    (tmp_path / "edit.yaml").write_text(rewrite_text("bind_operands", "return_early"))
    result = run_command("check", "edit.yaml", "--base=base.yaml", "--jobs=1", cwd=tmp_path)
    assert (result.returncode, " 0 disproven" in result.stdout) == (0, False), result.stdout
