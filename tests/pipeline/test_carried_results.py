"""After any edit of one runtime fact, a warm cache gives the verdicts of an empty one.

`RETRYCHECK_MODEL_COUNT` adds that many models of the corpus.
"""

import copy
import os

import pytest
import yaml

from retrycheck.model.errors import InvalidModelError
from retrycheck.model.facts import FACTS
from retrycheck.pipeline.memory_cache import MemoryCache
from tests.support.models import CORPUS_PATHS, load_document
from tests.support.reports import read_corpus_document
from tests.support.runs import run_model

ORDERED_SUBSCRIBER = """
topics:
  prices: {fields: {sku: string, price: int}, identity: [sku, price]}
services:
  catalog:
    tables:
      prices: {key: sku, columns: {price: int}}
    operations:
      apply:
        subscribe: prices
        requires: {ordering: {key: sku}}
        steps: {insert: prices, key: input.sku, values: {price: input.price}, on_conflict: update}
runtime:
  topics: {prices: {ordering: {key: sku}}}
  operations:
    catalog.apply:
      {delivery: until_acknowledged, pool: workers, routing: {key: sku}, after_failure: block}
  pools: {workers: {concurrency: 1, handoff: exclusive}}
"""
# The publisher does not keep the routing key. With `connection_loss: excluded`, none is needed.
ROUTED_CHARGE = """
topics:
  orders: {fields: {order_id: string, shard: string}, identity: order_id}
externals:
  psp: {idempotency: none}
services:
  shop:
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        requires: {idempotency: false, recoverability: false, race_freedom: false}
        steps: {publish: orders, values: {order_id: input.order_id, shard: fresh()}}
  billing:
    operations:
      charge:
        subscribe: orders
        steps:
          - lock: order
            key: input.order_id
            lifetime: session
            steps:
              - {lookup: psp, key: input.order_id, as: payment}
              - if: not exists(payment)
                then: {call: psp, key: input.order_id}
runtime:
  externals: {psp: {late_calls: excluded}}
  operations: {billing.charge: {delivery: at_least_once, pool: workers, routing: {key: shard}}}
  pools: {workers: {concurrency: 1, handoff: exclusive}}
"""


def create_ordered_subscriber(source):
    document = yaml.safe_load(ORDERED_SUBSCRIBER)
    if source != "outside":
        step = {"publish": "prices", "values": {"sku": "input.sku", "price": "input.price"}}
        if source == "outbox":
            step = {"transaction": [step | {"outbox": "events"}]}
            document["runtime"]["outboxes"] = {"pricing.events": {"ordering": "preserved"}}
        operation = {"request": document["topics"]["prices"], "steps": step}
        document["services"]["pricing"] = {"operations": {"send": operation}}
    return document


CORPUS_NAMES = [
    path.stem for path in CORPUS_PATHS[: int(os.environ.get("RETRYCHECK_MODEL_COUNT", 0))]
]
DOCUMENTS = {
    **{source: create_ordered_subscriber(source) for source in ("outside", "direct", "outbox")},
    "routed_charge": yaml.safe_load(ROUTED_CHARGE),
    **{name: read_corpus_document(name) for name in ("fifo_queue_in_order", *CORPUS_NAMES)},
}


def iter_edits(document):
    """Yield each path below `runtime` with each value, and with `None` for its removal."""
    services, topics = document["services"], document.get("topics", {})
    names = {key: list(document.get("runtime", {}).get(key, ())) for key in ("pools", "outboxes")}
    names["operations"] = [f"{s}.{n}" for s in services for n in services[s].get("operations", ())]
    arguments = {
        "key_fields": [{"key": field} for topic in topics.values() for field in topic["fields"]],
        "count": [1, 2],
        "duration": ["1s", "30d"],
        "name": names["pools"],
    }
    for (section, attribute), definition in FACTS.items():
        for name in names.get(section, document.get(section, ())):
            for value in (None, *definition.choices, *arguments.get(definition.argument, ())):
                yield section, name, attribute, value


def get_answers(loaded, cache):
    report = run_model(loaded, cache=cache)
    return {item.id: (item.verdict, item.cause) for item in report.obligations}


@pytest.mark.parametrize("model_name", DOCUMENTS)
def test_warm_cache_gives_the_verdicts_of_an_empty_cache_after_each_edit_of_a_fact(model_name):
    document, base_cache, edit_count = DOCUMENTS[model_name], MemoryCache(), 0
    base = load_document(document)
    base_answers = get_answers(base, base_cache)
    for edit in iter_edits(document):
        section, name, attribute, value = edit
        edited = copy.deepcopy(document)
        facts = edited.setdefault("runtime", {}).setdefault(section, {}).setdefault(name, {})
        if facts.pop(attribute, None) == value:
            continue
        facts |= {} if value is None else {attribute: value}
        try:
            loaded = load_document(edited)
        except InvalidModelError:
            continue
        expected = get_answers(loaded, cache := MemoryCache())
        assert get_answers(loaded, copy.deepcopy(base_cache)) == expected, edit
        assert get_answers(base, cache) == base_answers, ("undone", edit)
        edit_count += 1
    assert edit_count >= 4
