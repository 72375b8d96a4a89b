"""`replay` compares descriptions across processes, so none may depend on the order of a set."""

import os
import subprocess
import sys

from tests.support.models import REPOSITORY_ROOT

MODEL = """
topics:
  orders: {fields: {event_id: string, order_id: string}, identity: event_id}
services:
  shop:
    tables:
      orders: {key: id, columns: {count: int}, initial: present}
      history: {key: id, columns: {kind: string}, unique: false}
    operations:
      handle:
        subscribe: orders
        steps:
          - {read: orders, key: input.order_id, as: order}
          - transaction:
              - update: orders
                key: input.order_id
                where: row.count == order.count
                set: {count: row.count + 1}
                as: is_current
              - if: is_current
                then:
                  - {insert: history, key: input.order_id, values: {kind: paid}}
                  - {insert: history, key: input.order_id, values: {kind: packed}}
                  - {insert: history, key: input.order_id, values: {kind: billed}}
runtime: {operations: {shop.handle: {delivery: at_least_once, routing: round_robin}}}
"""
PROGRAM = """
import sys
from tests.support.models import load_text
from tests.support.runs import run_model
report = run_model(load_text(sys.stdin.read()), select=("shop.handle/recoverability",))
print([finding.reason for finding in report.obligations[0].findings])
"""


def describe_findings(hash_seed):
    return subprocess.check_output(
        [sys.executable, "-c", PROGRAM],
        input=MODEL,
        text=True,
        cwd=REPOSITORY_ROOT,
        env=os.environ | {"PYTHONHASHSEED": str(hash_seed)},
    )


def test_a_loss_of_several_labels_has_one_description():
    (description,) = set(map(describe_findings, range(1, 5)))
    assert "for too few inputs" in description
