"""What a run waits for: an outage of the cache, and the backlog of another run."""

import asyncio

from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline import outages
from retrycheck.pipeline.control import RunControl
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.report.reading import decode_report
from retrycheck.schema.options import RunOptions
from tests.support.nodes import create_unique_files
from tests.support.runs import InlineExecutor, get_verdicts
from tests.support.worker_nodes import wait_until


class BlockedExecutor(InlineExecutor):
    async def run_check(self, task_key, task):
        self.tasks.append(task)
        await asyncio.Future()


def list_verdicts(rendered):
    return list(get_verdicts(decode_report(rendered.join_chunks())).values())


def test_outage_of_the_cache_does_not_count_against_the_deadline(monkeypatch):
    read_clock, offsets = outages.time.monotonic, []
    monkeypatch.setattr(outages.time, "monotonic", lambda: read_clock() + sum(offsets))

    class UnavailableCache(MemoryCache):
        async def get_entries(self, keys):
            offsets.append(1000)
            return await super().get_entries(keys)

    loaded = ModelLoader().load(create_unique_files())
    arguments = (RunOptions(), UnavailableCache(), InlineExecutor(), RunControl(500))
    assert list_verdicts(asyncio.run(Pipeline().run(loaded, *arguments))) == ["proven"] * 2


def test_small_run_does_not_wait_in_the_backlog_of_a_large_one():
    files = {f"{i}.yaml": create_unique_files(f"service_{i}")["model.yaml"] for i in range(40)}
    pipeline, cache, blocked = Pipeline(), MemoryCache(), BlockedExecutor()

    async def run_both():
        control, large = RunControl(), ModelLoader().load(files)
        backlog = asyncio.create_task(pipeline.run(large, RunOptions(), cache, blocked, control))
        await wait_until(lambda: len(blocked.tasks) >= len(files), 60)
        small = ModelLoader().load({"7.yaml": files["7.yaml"]})
        rendered = await pipeline.run(small, RunOptions(), cache, InlineExecutor(), RunControl(60))
        control.cancel()
        return rendered, await backlog

    small, large = map(list_verdicts, asyncio.run(run_both()))
    assert (small, large.count("proven")) == (["proven"] * 2, 2)
