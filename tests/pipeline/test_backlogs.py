"""An edit of an unfinished base neither starts the checks of that base, nor decides them again."""

import asyncio
import contextlib
import itertools
import random
from collections import Counter
from unittest import mock

import pytest

from benchmarks.company import generate_company, iter_edits
from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline import resolver
from retrycheck.pipeline.control import RunControl
from retrycheck.pipeline.inherited_checks import CachedBase
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.planner import verdicts
from retrycheck.premises.groups import Group
from retrycheck.report import sections
from retrycheck.schema.options import RunOptions
from retrycheck.service.planner.backlogs import InheritedBacklog
from tests.support.drawn_results import DrawingExecutor

OPTIONS = RunOptions()


class PartialCache(MemoryCache):
    """Hides the entries of `hidden_keys`, as if their checks were still running."""

    hidden_keys = frozenset()

    async def get_entries(self, keys):
        return await super().get_entries([key for key in keys if key not in self.hidden_keys])


class UnfinishedBase:
    """`overdue_keys` are those that the first run of the base lacks."""

    def __init__(self, seed, hidden_fraction):
        self.company, self.loader = generate_company(seed, 0.04, wide_share=0), ModelLoader()
        self.pipeline, self.cache = Pipeline(), PartialCache()
        self.executor, self._rng = DrawingExecutor(failure_rate=0.05), random.Random(seed)
        self.base = self.loader.load(self.company.files)
        asyncio.run(Pipeline().run(self.base, OPTIONS, self.cache, self.executor))
        self.cache.hidden_keys = self._draw_keys(self.cache._entries, hidden_fraction)
        self.overdue_keys = set(asyncio.run(self.read_base()).operations)

    def finish_some_checks(self):
        self.cache.hidden_keys = self._draw_keys(self.cache.hidden_keys, 0.8)

    def _draw_keys(self, keys, fraction):
        return {key for key in sorted(keys) if self._rng.random() < fraction}

    async def read_base(self):
        control = RunControl()
        control.use_only_cache()
        arguments = self.base, OPTIONS, self.cache, self.executor, control
        report = await self.pipeline.run(*arguments, is_base=True)
        return CachedBase(report, control.abandoned_operations, control.abandoned_outcomes)

    async def run_edit(self, loaded):
        control = RunControl(skipped_task_keys=frozenset(self.overdue_keys))
        with contextlib.closing(InheritedBacklog(control)) as backlog:
            await backlog.skip_if_overdue(self.read_base, self.overdue_keys)
            report = await self.pipeline.run(loaded, OPTIONS, self.cache, self.executor, control)
        return report, control, backlog


@pytest.fixture(autouse=True)
def omit_named_digests(monkeypatch):
    """Which checks get one depends on the order in which a pipeline meets them."""
    monkeypatch.setattr(resolver, "_MAX_NAMED_TRANSIENT_COUNT", 0)


@pytest.mark.parametrize("seed", range(2))
def test_report_equals_that_of_a_new_pipeline_while_the_base_advances(seed):
    base = UnfinishedBase(seed, hidden_fraction=0.2)
    for index, edit in enumerate(itertools.islice(iter_edits(base.company, seed), 6)):
        if index % 2:
            base.finish_some_checks()
        loaded = base.loader.load(base.company.files | edit.changed_files)
        report, control, _ = asyncio.run(base.run_edit(loaded))
        fresh_control = RunControl(skipped_task_keys=control.skipped_task_keys)
        run = Pipeline().run(loaded, OPTIONS, base.cache, base.executor, fresh_control)
        assert report.join_chunks() == asyncio.run(run).join_chunks()
        assert not report.is_complete


def test_comment_skips_the_checks_that_finished_ones_have_revealed():
    base, further_keys = UnfinishedBase(1, hidden_fraction=0.5), set()
    base.executor.tasks.clear()
    for _ in range(4):
        base.finish_some_checks()
        further_keys |= asyncio.run(base.run_edit(base.base))[2].further_keys
    assert further_keys
    assert base.executor.tasks == []


def test_work_of_an_edit_does_not_depend_on_the_unfinished_checks():
    def count_work(hidden_fraction):
        base = UnfinishedBase(1, hidden_fraction)
        service = b"""
services:
  notes:
    tables: {rows: {key: id}}
    operations:
      add:
        request: {fields: {id: string}, identity: id}
        steps: {insert: rows, key: input.id, on_conflict: ignore}
"""
        loaded, counts = base.loader.load(base.company.files | {"notes.yaml": service}), Counter()

        def count_calls(owner, name):
            function = getattr(owner, name)
            return mock.patch.object(
                owner, name, lambda *arguments: counts.update([name]) or function(*arguments)
            )

        with (
            count_calls(Group, "_summarize"),
            count_calls(verdicts, "_decide_obligation"),
            count_calls(sections, "build_obligation_report"),
        ):
            asyncio.run(base.run_edit(loaded))
        return counts

    assert count_work(0.05) == count_work(0.5)
