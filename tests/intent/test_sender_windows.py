"""The rule for `once_per` adds the retry windows along the longest chain of senders."""

import pytest
import yaml

from tests.support.models import load_document
from tests.support.runs import run_model

# `relay` reaches `charge` both directly and through `forward`.
MODEL = """
topics:
  charges: &message {fields: {id: string}, identity: id}
externals:
  psp: {idempotency: by_key, once_per: id, retention: %s}
services:
  shop:
    operations:
      place: {request: *message, steps: {call: gateway.relay, values: {id: input.id}}}
      charge: {subscribe: charges, steps: {call: psp, key: input.id}}
  gateway:
    operations:
      relay:
        request: *message
        steps:
          - {publish: charges, values: {id: input.id}}
          - {call: proxy.forward, values: {id: input.id}}
  proxy:
    operations:
      forward: {request: *message, steps: {publish: charges, values: {id: input.id}}}
runtime:
  operations:
    shop.place: {retry_window: 2h}
    gateway.relay: {retry_window: 2h}
    proxy.forward: {retry_window: 2h}
    shop.charge: {retry_window: 20h, delivery: at_least_once}
"""


@pytest.mark.parametrize(("retention", "is_proven"), [("25h", False), ("27h", True)])
def test_sender_at_two_distances_counts_at_the_longer_one(retention, is_proven):
    loaded = load_document(yaml.safe_load(MODEL % retention))
    (obligation,) = run_model(loaded, select=("psp/*",)).obligations
    assert (obligation.verdict == "proven") == is_proven, obligation.reason
