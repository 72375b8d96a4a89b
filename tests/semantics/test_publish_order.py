"""Verdicts on a topic without a source."""

import yaml

from retrycheck.pipeline.memory_cache import MemoryCache
from tests.support.models import load_document
from tests.support.runs import get_verdicts, run_model

MODEL_TEXT = """
topics:
  events: {fields: {id: string, key: string, kind: [create, change]}, identity: id}
externals:
  yard: {idempotency: by_key}
services:
  shop:
    tables:
      items: {key: key, initial: absent}
    operations:
      apply:
        subscribe: events
        steps:
          - if: input.kind == 'create'
            then: [{insert: items, key: input.key, on_conflict: ignore}]
            else:
              - {read: items, key: input.key, as: item}
              - {if: not exists(item), then: [{fail: missing}]}
      forward:
        subscribe: events
        steps: [{call: yard, key: input.id}]
        requires: {ordering: {key: key}}
runtime:
  topics: {events: {ordering: {key: key}}}
  externals: {yard: {late_calls: excluded}}
  operations:
    shop.apply: {delivery: at_least_once, after_failure: block, early_inputs: excluded}
    shop.forward: {delivery: at_least_once, routing: {key: key}, pool: main, after_failure: block}
  pools: {main: {concurrency: 1, handoff: exclusive}}
"""


def compute_verdicts(cache, **topic_facts):
    document = yaml.safe_load(MODEL_TEXT)
    document["runtime"]["topics"]["events"].update(topic_facts)
    return get_verdicts(run_model(load_document(document), cache=cache))


def test_a_cached_proof_is_not_reused_after_its_publish_order_changes():
    cache = MemoryCache()
    assert compute_verdicts(cache, publish_order="preserved")["shop.forward/ordering"] == "proven"
    assert compute_verdicts(cache)["shop.forward/ordering"] == "unknown"
    assert compute_verdicts(cache, publish_order="none")["shop.forward/ordering"] == "disproven"


def test_a_blocked_topic_is_not_proven_by_unordered_publishers():
    name = "shop.apply/recoverability"
    assert compute_verdicts(MemoryCache(), publish_order="preserved")[name] == "disproven"
    assert compute_verdicts(MemoryCache())[name] == "unknown"
    assert compute_verdicts(MemoryCache(), publish_order="none")[name] == "unknown"
    assert compute_verdicts(MemoryCache(), publish_order="none", ordering="none")[name] == "proven"
