"""A flow with a `final_state` is proven only if its messages cannot go round for ever."""

import pytest
import yaml

from tests.support.models import load_document
from tests.support.runs import run_model

MODEL = """
topics:
  commands: {fields: {id: string, name: [charge, ship]}, identity: [id, name]}
  replies: {fields: {id: string, name: [charge, ship]}, identity: [id, name]}
externals:
  provider: {idempotency: by_key}
flows:
  sale: {key: id, counters: done, final_state: row.done >= 1, covers: provider}
services:
  orders:
    tables:
      orders: {key: id, columns: {stage: [new, sent], total: int}, initial: {stage: new}}
      inbox: {key: id, initial: absent}
      log: {key: id, initial: absent, unique: false}
    operations:
      start:
        request: {fields: {id: string}, identity: id}
        steps: {publish: commands, values: {id: input.id, name: charge}}
      on_reply: {subscribe: replies}
  worker:
    operations:
      run:
        subscribe: commands
        steps:
          - {call: provider, key: [input.name, input.id], counts: {sale.done: input.id}}
          - {publish: replies, values: {id: input.id, name: input.name}}
runtime:
  operations: {orders.on_reply: {delivery: at_least_once}, worker.run: {delivery: at_least_once}}
"""
SHIP = "{publish: commands, values: {id: input.id, name: ship}}"
INSERT = "{insert: inbox, key: input.id, on_conflict: ignore, as: is_new}"
MOVE = "{update: orders, key: input.id, where: row.stage == new, set: {stage: sent}, as: is_new}"
RESET = "{update: orders, key: input.id, where: row.stage == sent, set: {stage: new}}"
GUARDED = f"{{if: is_new, then: {SHIP}}}"


@pytest.mark.parametrize(
    ("steps", "is_endless"),
    [
        (f"[{SHIP}]", True),
        (f"[{{if: input.name == charge, then: {SHIP}}}]", False),
        (f"[{INSERT}, {GUARDED}]", False),
        (f"[{INSERT}, {{if: not is_new, then: {{return: ok}}}}, {SHIP}]", False),
        (f"[{INSERT}, {{if: not is_new, then: {SHIP}}}]", True),
        (f"[{INSERT}, {{delete: inbox, key: input.id}}, {GUARDED}]", True),
        (f"[{{insert: log, key: input.id, as: is_new}}, {GUARDED}]", True),
        (f"[{{transaction: [{INSERT}, {GUARDED}, {{fail: limit, abandoned: true}}]}}]", True),
        (f"[{MOVE}, {GUARDED}]", False),
        (f"[{MOVE}, {RESET}, {GUARDED}]", True),
    ],
)
def test_cycle_of_topics_is_proven_only_if_it_ends(steps, is_endless):
    document = yaml.safe_load(MODEL)
    document["services"]["orders"]["operations"]["on_reply"]["steps"] = yaml.safe_load(steps)
    (obligation,) = run_model(load_document(document), select=("sale/*",)).obligations
    assert (obligation.verdict != "proven", "form a cycle" in obligation.reason) == (
        is_endless,
    ) * 2
