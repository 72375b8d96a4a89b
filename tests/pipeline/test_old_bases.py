"""The work of an edit whose base is several merges behind the planner's."""

import asyncio
import itertools
from unittest import mock

import pytest

from benchmarks.company import generate_company, iter_edits
from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.planner import forked_queries
from retrycheck.schema.options import RunOptions
from tests.support.drawn_results import DrawingExecutor


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a query has one memoized version")
def test_comment_on_an_earlier_base_repeats_no_lint(monkeypatch):
    monkeypatch.setattr("retrycheck.forks._is_forking_enabled", False)
    company = generate_company(5, 0.03, wide_share=0)
    loader, pipeline, cache = ModelLoader(), Pipeline(), MemoryCache()
    executor = DrawingExecutor(failure_rate=0, repeat_rates=(0, 0))

    def run_files(files, is_base):
        loaded = loader.load(files, is_base)
        asyncio.run(pipeline.run(loaded, RunOptions(), cache, executor, is_base=is_base))

    run_files(files := company.files, True)
    for edit in itertools.islice(iter_edits(company, 5, {"handler_step": 1}), 10):
        run_files(files := files | edit.changed_files, True)
    with mock.patch.object(forked_queries, "run_query", wraps=forked_queries.run_query) as spy:
        run_files(company.files | {"comment.yaml": b"{}"}, False)
    assert spy.call_count == 0
