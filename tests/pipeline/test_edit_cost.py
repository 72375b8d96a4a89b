"""The work of a one-line edit does not depend on the size of the company."""

import asyncio
import contextlib
import copy
import json
import math
import re
from collections import Counter
from unittest import mock

import msgspec
import pytest

from benchmarks.company import generate_company, iter_edits
from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.rollouts import check_rollout
from retrycheck.pipeline.run import Pipeline
from retrycheck.planner import forked_queries, planner, verdicts
from retrycheck.report import sections
from retrycheck.schema.options import RunOptions
from retrycheck.service.storage.blobs import compress_blobs
from retrycheck.service.storage.reports import build_pages
from tests.support.drawn_results import DrawingExecutor

SCALES = (0.03, 0.12)
MAX_STORED_BYTES = 30_000
SERVICE = """
services:
  edited:
    tables:
      inbox: {key: id}
      totals: {key: id, columns: {total: int}, initial: present}
      accounts: {key: id, columns: {owner: string}, initial: present}
      owners: {key: id, columns: {total: int}, initial: present}
      notices: {key: id, columns: {total: int}, initial: present}
      limits: {key: id, columns: {total: int}, initial: present}
    operations:
      count:
        subscribe: TOPIC
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - update: totals
                    key: input.event_id
                    set: {total: row.total + SUBSCRIBER_AMOUNT}
      set_limit:
        request: {fields: {id: string}, identity: id}
        steps: [{update: limits, key: input.id, set: {total: REQUEST_AMOUNT}}]
      set_owner_limit:
        request: {fields: {id: string}, identity: id}
        steps:
          - {read: accounts, key: input.id, as: account}
          - {update: owners, key: account.owner, set: {total: LOOKUP_AMOUNT}}
      announce:
        request: {fields: FIELDS, identity: event_id}
        steps:
          - {update: notices, key: input.event_id, set: {total: PUBLISHER_AMOUNT}}
          - {publish: TOPIC, values: VALUES}
"""
COUNTED_FUNCTIONS = {
    "lint queries": (forked_queries, "run_query"),
    "contexts": (planner, "build_service_context"),
    "slices": (planner, "build_slice"),
    "decided obligations": (verdicts, "_decide_obligation"),
    "encoded obligations": (sections, "build_obligation_report"),
    "encoded summaries": (sections, "build_service_summary"),
}


def count_work(scale, operation):
    """Edit `operation`. Return the counts, and the bytes that are stored."""
    company = generate_company(5, scale, wide_share=0)
    topic = company.topics[0]
    source = SERVICE.replace("TOPIC", topic.name).replace("FIELDS", json.dumps(topic.fields))
    source = source.replace("VALUES", json.dumps({name: f"input.{name}" for name in topic.fields}))
    loader, pipeline, cache, options = ModelLoader(), Pipeline(), MemoryCache(), RunOptions()
    executor = DrawingExecutor(failure_rate=0, repeat_rates=(0, 0))

    def load_model(amount, is_base=False):
        text = re.sub(
            "[A-Z]+_AMOUNT", "1", source.replace(f"{operation}_AMOUNT", str(amount))
        ).encode()
        return loader.load(company.files | {"edited.yaml": text}, is_base)

    async def run_model(loaded, is_base=False):
        return await pipeline.run(loaded, options, cache, executor, is_base=is_base)

    async def run_edit():
        report = await run_model(edit := load_model(2))
        await check_rollout(run_model, base, edit, options, report)
        return report

    base = load_model(1, is_base=True)
    base_report = asyncio.run(run_model(base, is_base=True))
    executor.tasks.clear()
    with contextlib.ExitStack() as patches:
        spies = {
            label: patches.enter_context(mock.patch.object(owner, name, wraps=getattr(owner, name)))
            for label, (owner, name) in COUNTED_FUNCTIONS.items()
        }
        report = asyncio.run(run_edit())
    counts = Counter({label: spy.call_count for label, spy in spies.items()})
    forms = Counter(id(call.args[0]) for call in spies["lint queries"].call_args_list)
    counts["lint queries of one form"] = max(forms.values())
    counts["checks"] = len(executor.tasks)
    counts["sent kilobytes"] = len(msgspec.msgpack.encode(executor.tasks)) // 1000
    known_digests = {chunk.digest for chunk in base_report.chunks}
    chunks = [(c.digest, c.content) for c in report.chunks if c.digest not in known_digests]
    counts["stored chunks"] = len(chunks)
    base_pages, pages = (build_pages([c.digest for c in r.chunks]) for r in (base_report, report))
    chunk_bytes = sum(len(blob.frame) for blob in compress_blobs(chunks))
    new_pages = (listing for digest, listing in pages if (digest, listing) not in base_pages)
    page_bytes = sum(map(len, (*new_pages, *(digest for digest, _ in pages))))
    # The pages that list the new chunks have random sizes.
    assert chunk_bytes + page_bytes <= MAX_STORED_BYTES
    # The header lists the kinds of assumptions, of which a larger company has a few more.
    return counts, sum(len(blob.frame) for blob in compress_blobs(chunks[1:]))


@pytest.mark.parametrize("operation", ["REQUEST", "LOOKUP", "PUBLISHER", "SUBSCRIBER"])
def test_work_of_an_edit_does_not_grow_with_the_company(operation, monkeypatch):
    monkeypatch.setattr(forked_queries, "TRIAL_SECONDS", math.inf)
    (small, small_bytes), (large, large_bytes) = (count_work(s, operation) for s in SCALES)
    del large["lint queries"]  # The next test compares those.
    if operation == "PUBLISHER":
        # More subscribers rely on a further field, which has a check in each of the two models.
        assert large.pop("checks") <= small["checks"] + 2
        del large["sent kilobytes"]
    assert min(small.values()) > 0
    assert {label: count for label, count in large.items() if count > small[label]} == {}
    # With more publishers, the edited obligations can list a few blockers.
    assert large_bytes <= 2 * small_bytes


def test_lint_queries_of_an_edit_do_not_grow_with_the_company(monkeypatch):
    monkeypatch.setattr(forked_queries, "TRIAL_SECONDS", math.inf)
    small, large = (count_work(scale, "SUBSCRIBER")[0]["lint queries"] for scale in SCALES)
    assert large <= small


def test_base_is_the_closest_plan_of_a_model_with_equal_topics():
    model = ModelLoader().load(generate_company(5, 0.01, wide_share=0).files).model
    base = list(planner.Planner("salt").iter_planning_steps(model, RunOptions()))[-1]
    topics = {name: copy.copy(topic) for name, topic in model.topics.items()}
    assert planner._count_changes(base, msgspec.structs.replace(model, topics=topics)) == (0, False)


def test_edit_of_the_base_before_a_wide_merge_does_not_undo_that_merge(monkeypatch):
    monkeypatch.setattr(planner, "_WIDE_MERGE_SECONDS", 1e-9)
    company, loader = generate_company(5, 0.01, wide_share=0), ModelLoader()
    edit = next(iter_edits(company, 1, {"handler_step": 1}))
    base, merged = (loader.load(company.files | f).model for f in ({}, edit.changed_files))
    own_planner = planner.Planner("salt")
    for model in (base, *[merged] * (planner._RECENT_PLAN_COUNT + 1)):
        own_planner.pin_base(own_planner.plan_run(model, RunOptions()))
    with mock.patch.object(forked_queries, "run_query", wraps=forked_queries.run_query) as run:
        own_planner.plan_run(base, RunOptions())
    assert run.call_count == 0
