"""A fault of any one search of a check leaves no wrong answer in the cache."""

import itertools

import pytest
from msgspec.structs import replace

from retrycheck.checker.search_runner import SearchRunner
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.slices.searches import ExplorationSummary
from tests.support.models import load_text
from tests.support.runs import run_model

MODEL = """
topics:
  payments: {fields: {id: string}, identity: id}
externals:
  cards: {idempotency: none}
services:
  bank:
    tables:
      holds: {key: id, initial: absent}
    operations:
      hold:
        request: {fields: {id: string}, identity: id}
        steps:
          - {insert: holds, key: input.id, on_conflict: ignore, as: is_new, bookkeeping: true}
          - {if: is_new, then: {return: created}}
          - return: existing
  ledger:
    tables:
      entries: {key: id, initial: absent}
    operations:
      settle:
        subscribe: payments
        steps:
          - {call: bank.hold, values: {id: input.id}, as: hold}
          - if: hold.outcome == created
            then: {insert: entries, key: input.id, on_conflict: ignore}
          - LAST_STEP
runtime:
  operations:
    ledger.settle: {delivery: at_least_once}
    bank.hold: {delivery: at_least_once}
"""


@pytest.mark.parametrize(
    ("step", "verdict"),
    [
        ("{insert: entries, key: input.id, on_conflict: ignore}", "proven"),
        ("{call: cards}", "disproven"),
    ],
)
def test_result_that_a_fault_has_changed_names_it_and_is_not_cached(monkeypatch, step, verdict):
    loaded, run_tasks = load_text(MODEL.replace("LAST_STEP", step)), SearchRunner._run_tasks

    # As for a large proof, which keeps its facts.
    monkeypatch.setattr("retrycheck.checker.consumed_facts._MAX_MINIMIZED_STATE_COUNT", 0)

    def check_model(cache, failing_index=None):
        """Return the obligation and the number of searches."""
        indexes = itertools.count()

        def run_or_fail(*arguments):
            result = run_tasks(*arguments)
            if next(indexes) != failing_index:
                return result
            summary = ExplorationSummary(fault="out of memory")
            return replace(result, records=(replace(result.records[0], summary=summary),))

        monkeypatch.setattr(SearchRunner, "_run_tasks", run_or_fail)
        select = ("ledger.settle/idempotency",)
        (obligation,) = run_model(loaded, cache=cache, use_rules=False, select=select).obligations
        return obligation, next(indexes)

    expected, search_count = check_model(MemoryCache())
    assert (expected.verdict, search_count > 0) == (verdict, True)
    for index in range(search_count):
        first, _ = check_model(cache := MemoryCache(), index)
        assert first.verdict == verdict or first.cause == "fault"
        assert check_model(cache)[0].verdict == verdict
