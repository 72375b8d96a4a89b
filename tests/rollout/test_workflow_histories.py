"""A rollout in which the two releases of a workflow have histories with different keys."""

from retrycheck.model.expressions import BindingMember, Exists, iter_nodes
from retrycheck.model.steps import get_expressions
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.rollout.checks import RolloutCheck
from retrycheck.schema.options import RunOptions
from tests.support.models import load_text
from tests.support.runs import get_verdicts, run_model

MODEL = """
externals:
  stock: {idempotency: by_key, outcomes: [ok, declined], once_per: step}
  carrier: {idempotency: by_key, once_per: step}
topics:
  shipments: {fields: {id: string}, identity: id}
services:
  shop:
    operations:
      run:
        request: {fields: {id: string, tenant: string}, identity: IDENTITY}
        durable: true
        steps:
          - {call: stock, key: input.id, as: reserved}
          - {if: reserved.outcome != ok, then: [{return: refused}]}
          - {publish: shipments, values: {id: input.id}}
  shipping:
    operations:
      ship: {subscribe: shipments, steps: [{call: carrier, key: input.id}]}
"""


def test_plain_form_of_two_releases_uses_no_removed_history():
    base, edit = (load_text(MODEL.replace("IDENTITY", key)) for key in ("id", "[id, tenant]"))
    mixed = RolloutCheck(base, edit, RunOptions()).mixed
    service = mixed.model.services["shop"]
    assert sum("call stock" in name for name in service.tables) == 2
    steps = ServiceProfile(service).get_normal_profile().footprints["shop.run"].steps
    nodes = iter_nodes(value for step in steps for value in get_expressions(step))
    used = {node.binding for node in nodes if isinstance(node, BindingMember | Exists)}
    assert used == {"reserved"}
    assert "shop.run/idempotency" in get_verdicts(run_model(mixed))
