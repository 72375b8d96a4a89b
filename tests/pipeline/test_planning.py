"""Planning stops at the end of its run, and a later run continues from there."""

import asyncio
import time
from collections import Counter
from unittest import mock

import pytest

from benchmarks.company import generate_company
from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline import planning, resolver
from retrycheck.pipeline.control import RunControl
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.planner import planner
from retrycheck.relations.index import ModelIndex
from retrycheck.report.reading import decode_report
from retrycheck.schema.options import RunOptions
from retrycheck.schema.values import compute_digest
from tests.support.drawn_results import DrawingExecutor
from tests.support.models import load_document
from tests.support.random_routes import generate_forwarding_model
from tests.support.runs import InlineExecutor, render_model

SERVICE_COUNT = 6


def load_counters(increment=1):
    update = {"update": "totals", "key": "input.id", "set": {"total": f"row.total + {increment}"}}
    service = {
        "tables": {"totals": {"key": "id", "columns": {"total": "int"}}},
        "operations": {
            "add": {"request": {"fields": {"id": "string"}, "identity": "id"}, "steps": [update]}
        },
    }
    names = [f"counter{index}" for index in range(SERVICE_COUNT)]
    facts = {f"{name}.add": {"delivery": "at_least_once"} for name in names}
    services = dict.fromkeys(names, service)
    return load_document({"services": services, "runtime": {"operations": facts}})


@pytest.fixture
def analyzed_names(monkeypatch):
    """The services whose analysis has started. The event loop runs after each."""
    names, plan_service = [], planner.Planner._plan_service

    def record_analysis(self, plan, name, *arguments):
        names.append(name)
        return plan_service(self, plan, name, *arguments)

    monkeypatch.setattr(planner.Planner, "_plan_service", record_analysis)
    monkeypatch.setattr(planning, "_STEP_SECONDS", 0)
    monkeypatch.setattr(planning, "GRACE_CPU_SECONDS", 0)
    return names


def start_run(pipeline, loaded, control=None, cache=None):
    return pipeline.run(loaded, RunOptions(), cache or MemoryCache(), InlineExecutor(), control)


async def cancel_after_services(run, control, analyzed_names, count):
    task = asyncio.create_task(run)
    while len(analyzed_names) < count:
        await asyncio.sleep(0)
    control.cancel()
    return decode_report((await task).join_chunks())


def test_no_service_is_analyzed_after_the_deadline(analyzed_names):
    loaded, control = load_counters(), RunControl(1.0, start_time=time.monotonic() - 600)
    rendered = asyncio.run(start_run(Pipeline(), loaded, control))
    assert (analyzed_names, rendered.is_complete) == ([], False)
    report, whole = (decode_report(r.join_chunks()) for r in (rendered, render_model(loaded)))
    assert [each.id for each in report.obligations] == [each.id for each in whole.obligations]
    assert {each.cause for each in report.obligations} == {"deadline"}


def test_later_run_continues_the_planning_of_a_cancelled_one(analyzed_names):
    pipeline, loaded, control = Pipeline(), load_counters(), RunControl()
    run = start_run(pipeline, loaded, control)
    report = asyncio.run(cancel_after_services(run, control, analyzed_names, 2))
    assert {each.cause for each in report.obligations} == {"cancelled"}
    assert len(analyzed_names) < SERVICE_COUNT
    continued = render_model(loaded, pipeline=pipeline)
    assert analyzed_names.count("counter0") == 1
    assert continued == render_model(loaded)


def test_first_plan_starts_checks_before_its_collisions_and_resumes_those(monkeypatch):
    monkeypatch.setattr(planner, "EARLY_BATCH_SIZE", 1)
    model, counts = load_document(generate_forwarding_model(20, 6, True)).model, Counter()
    create_comparison = ModelIndex._create_comparison

    def count_comparison(self, view, target):
        counts[target] += 1
        return create_comparison(self, view, target)

    monkeypatch.setattr(ModelIndex, "_create_comparison", count_comparison)
    resumed = planner.Planner("")
    steps = resumed.iter_planning_steps(model, RunOptions())
    drafts = next(filter(None, steps))
    assert planning.list_open_checks(drafts[0])
    assert not counts
    while len(counts) < 3:
        next(steps)
    steps.close()
    relations = resumed.plan_run(model, RunOptions()).index.relations
    assert len(counts) > 3
    assert set(counts.values()) == {1}
    assert relations.identity_collisions == ModelIndex(model).relations.identity_collisions != {}


def test_first_plan_starts_flows_and_premises_before_it_awaits_a_lint(monkeypatch):
    loaded = ModelLoader().load(generate_company(seed=3, scale=0.04, has_flows=True).files)

    def run_company():
        executor, early_tasks, plan_service = DrawingExecutor(0), [], planner.Planner._plan_service

        def record_tasks(*arguments):
            early_tasks.append(executor.tasks.copy())
            return plan_service(*arguments)

        with mock.patch.object(planner.Planner, "_plan_service", record_tasks):
            report = asyncio.run(Pipeline().run(loaded, RunOptions(), MemoryCache(), executor))
        return report, early_tasks[0], sorted(map(compute_digest, executor.tasks))

    monkeypatch.setattr(planning, "_STEP_SECONDS", 0)
    monkeypatch.setattr(planner, "EARLY_BATCH_SIZE", 10**6)
    expected_report, no_tasks, expected_digests = run_company()
    monkeypatch.setattr(planner, "EARLY_BATCH_SIZE", 50)
    report, early_tasks, digests = run_company()
    assert (report, digests, no_tasks) == (expected_report, expected_digests, [])
    assert {"invariants", "keeps_identity"} <= {task.slice.goal.property for task in early_tasks}


def test_unplanned_report_has_the_counterexamples_of_its_first_checks(analyzed_names, monkeypatch):
    monkeypatch.setattr(planning, "EARLY_BATCH_SIZE", 1)
    loaded, cache, control = load_counters(), MemoryCache(), RunControl()
    render_model(loaded, cache=cache)
    analyzed_names.clear()
    run = start_run(Pipeline(), loaded, control, cache)
    report = asyncio.run(cancel_after_services(run, control, analyzed_names, 2))
    verdicts = {each.id: each.verdict for each in report.obligations}
    assert verdicts["counter0.add/idempotency"] == "disproven"
    assert verdicts[f"counter{SERVICE_COUNT - 1}.add/idempotency"] == "unknown"


def test_runs_that_are_planned_in_turns_have_the_reports_of_separate_runs(analyzed_names):
    pipeline, models = Pipeline(), [load_counters(increment) for increment in (1, 2, 3)]

    async def run_together():
        return await asyncio.gather(*(start_run(pipeline, loaded) for loaded in models))

    reports = asyncio.run(run_together())
    assert analyzed_names[:2] == ["counter0"] * 2
    assert reports == [render_model(loaded) for loaded in models]


@pytest.mark.parametrize("limit", [0, 1000])
def test_only_a_few_unfinished_checks_get_a_named_digest(monkeypatch, limit):
    monkeypatch.setattr(resolver, "_MAX_NAMED_TRANSIENT_COUNT", limit)
    monkeypatch.setattr(planning, "GRACE_CPU_SECONDS", 600)
    (control := RunControl()).cancel()
    report = decode_report(
        asyncio.run(start_run(Pipeline(), load_counters(), control)).join_chunks()
    )
    assert {each.named_digest is not None for each in report.obligations} == {bool(limit)}
