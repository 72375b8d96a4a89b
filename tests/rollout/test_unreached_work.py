"""Edits of literals and of their tests. The labels are model-labelled."""

import pytest

from retrycheck.rollout.releases import pair_releases
from retrycheck.rollout.unreached_work import iter_unreached_work
from tests.support.models import load_text

TEXT = """
topics:
  results: {fields: {id: string, state: string}, identity: id}
externals:
  carrier: {idempotency: by_key, once_per: step}
  mailer: {idempotency: by_key, once_per: step}
services:
  billing:
    tables: {orders: {key: id, columns: {status: [due, sent, held]}}}
    operations:
      pay:
        request: {fields: {id: string}, identity: id}
        steps:
          - {insert: orders, key: input.id, values: {status: due}, on_conflict: ignore}
          - {publish: results, values: {id: input.id, state: paid}}
          - {if: input.id == test, then: {return: basic}}
          - {return: ok}
      notify:
        poll: {table: orders, where: row.status == due}
        steps:
          - {call: mailer, key: input.id}
          - {update: orders, key: input.id, set: {status: sent}}
  shipping:
    operations:
      ship:
        subscribe: results
        steps: {if: input.state == paid, then: {call: carrier, key: input.id}}
      welcome:
        request: {fields: {id: string}, identity: id}
        steps:
          - {call: billing.pay, values: {id: input.id}, as: payment}
          - {if: payment.outcome != basic, then: {call: mailer, key: [gold, input.id]}}
"""


@pytest.mark.parametrize(
    ("old", "new", "expected_text"),
    [
        ("state: paid", "state: failed", "the value paid, which led to the work on carrier"),
        ("status: due}", "status: held}", "the value due, which led to the work on mailer"),
        ("return: ok", "return: basic", "the value ok, which led to the work on mailer"),
        ("state == paid", "state == settled", "input.state leads to its work on carrier"),
        ("paid", "settled", ""),
        ("due", "owed", ""),
        ("status: sent}", "status: held}", ""),
        ("state == paid", "state != failed", ""),
        ("state: paid", "state: input.id", ""),
    ],
)
def test_work_that_no_written_literal_reaches_is_lost(old, new, expected_text):
    base, edit = (load_text(text).model for text in (TEXT, TEXT.replace(old, new)))
    reasons = [loss.reason for loss in iter_unreached_work(pair_releases(base, edit))]
    assert [expected_text in reason for reason in reasons] == [True] * bool(expected_text)
