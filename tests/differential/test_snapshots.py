"""A pipeline that `check` restores from a snapshot gives the bytes of a new one.

RETRYCHECK_MODEL_COUNT and RETRYCHECK_SEED select more or other histories.
"""

import asyncio
import json
import os
import pickle
import random
import subprocess
import sys

import pytest

from benchmarks.company import generate_company
from retrycheck.files import read_model_files
from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline import snapshots
from retrycheck.pipeline.control import RunControl
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.pipeline.snapshots import decode_pipeline, encode_pipeline, should_encode
from retrycheck.report.reading import LazyReport
from retrycheck.schema.options import RunOptions
from tests.differential.test_edit_sequences import DelayingExecutor, ForgetfulCache, load_files
from tests.plan.test_lint_growth import SHAPES
from tests.support import growing_models
from tests.support.drawn_results import DrawingExecutor
from tests.support.edit_sequences import ModelHistory
from tests.support.models import REPOSITORY_ROOT, load_path, load_text
from tests.support.random_slices import list_seed_batches
from tests.support.runs import InlineExecutor, render_model

VERSION_COUNT = 20
EXAMPLE_PATH = REPOSITORY_ROOT / "tests" / "cases" / "plan" / "check_then_guarded_act.yaml"
# A check of `pay` decides whether it also needs `bank.send` to be atomic.
POLLER_MODEL = """
externals: {psp: {idempotency: by_key, once_per: id}}
services:
  payouts:
    tables: {jobs: {key: id, columns: {is_done: bool}}}
    operations:
      pay:
        poll: {table: jobs, where: not row.is_done}
        steps:
          - {call: bank.send, values: {id: input.id}}
          - {update: jobs, key: input.id, set: {is_done: true}}
  bank:
    operations:
      send:
        request: {fields: {id: string}, identity: id}
        steps: {call: psp, key: input.id, values: {kind: old}}
"""


@pytest.mark.parametrize("seeds", list_seed_batches(6, batch_size=1), ids=str)
def test_reports_do_not_depend_on_the_snapshot(seeds):
    for seed in seeds:
        rng, history, results = random.Random(seed), ModelHistory(random.Random(seed)), {}
        encoded = b""

        def run_model(pipeline, loaded):
            executor = DelayingExecutor(results, rng)  # noqa: B023
            report = asyncio.run(pipeline.run(loaded, RunOptions(), ForgetfulCache(), executor))
            return report.join_chunks().splitlines()

        for _ in range(VERSION_COUNT):
            versions = (history.create_version() for _ in range(rng.choice((1, 1, 2))))
            models = list(filter(None, (load_files(ModelLoader(), files)[0] for files in versions)))
            if models:
                pipeline = decode_pipeline(encoded, models[-1])
                for loaded in models:
                    assert run_model(pipeline, loaded) == run_model(Pipeline(), loaded), seed
                if not encoded or rng.random() < 0.5:
                    encoded = encode_pipeline(pipeline)


@pytest.fixture(scope="module")
def encoded_example():
    pipeline = Pipeline()
    report = render_model(load_path(EXAMPLE_PATH), pipeline=pipeline)
    assert should_encode(pipeline)
    return encode_pipeline(pipeline), report.join_chunks()


def test_an_unchanged_model_needs_no_plan_and_no_check(encoded_example):
    loaded, executor = load_path(EXAMPLE_PATH), InlineExecutor()
    pipeline = decode_pipeline(encoded_example[0], loaded)
    report = render_model(loaded, pipeline=pipeline, executor=executor)
    assert report.join_chunks() == encoded_example[1]
    assert not executor.tasks
    assert not should_encode(pipeline)


def test_cancelled_run_of_a_snapshot_whose_results_the_cache_has_lost():
    pipeline, control = Pipeline(), RunControl()
    render_model(load_text(POLLER_MODEL), pipeline=pipeline)
    edited = load_text(POLLER_MODEL.replace("old", "new"))
    restored = decode_pipeline(encode_pipeline(pipeline), edited)
    control.cancel()
    control.is_preload = True
    report = asyncio.run(
        restored.run(edited, RunOptions(), MemoryCache(), InlineExecutor(), control)
    )
    obligation = LazyReport(report.join_chunks()).obligations["payouts.pay/recoverability"]
    # A preload skips its checks, as a stand-in does those that its base has not finished.
    assert (obligation.verdict, obligation.cause) == ("unknown", "deadline")
    reports = (render_model(edited, pipeline=each) for each in (restored, Pipeline()))
    assert len({report.join_chunks() for report in reports}) == 1


@pytest.mark.parametrize("position", [0, 20, 500, -1])
def test_a_corrupt_snapshot_is_ignored(encoded_example, position):
    encoded = bytearray(encoded_example[0])
    encoded[position] ^= 1
    assert decode_pipeline(bytes(encoded), load_path(EXAMPLE_PATH)).latest_plan is None


def test_a_snapshot_cannot_call_a_function(tmp_path):
    class Directory:
        def __reduce__(self):
            return os.mkdir, (str(tmp_path / "created"),)

    body = pickle.dumps(Directory())
    pipeline = decode_pipeline(snapshots._build_header(body) + body, load_path(EXAMPLE_PATH))
    assert pipeline.latest_plan is None
    assert not (tmp_path / "created").exists()


@pytest.mark.parametrize("shape", ["has_flows", "is_tangled", "retailer", *SHAPES])
def test_snapshot_of_a_company_holds_only_permitted_classes(shape, tmp_path):
    """Another class in a derived relation would make each new planner start from nothing."""
    if shape == "retailer":
        script = REPOSITORY_ROOT / "benchmarks" / "independent" / "retailer" / "generate.py"
        subprocess.run([sys.executable, script, "--seed=1", "--scale=0.05", tmp_path], check=True)
        files = read_model_files(tmp_path / "base")
    elif shape in SHAPES:
        files = {"model.json": json.dumps(getattr(growing_models, f"build_{shape}")(16)).encode()}
    else:
        files = generate_company(seed=3, scale=0.04, **{shape: True}).files
    loaded, pipeline = ModelLoader().load(files), Pipeline()
    asyncio.run(pipeline.run(loaded, RunOptions(), MemoryCache(), DrawingExecutor(0)))
    assert decode_pipeline(encode_pipeline(pipeline), loaded).is_restored
