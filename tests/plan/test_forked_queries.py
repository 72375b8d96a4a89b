"""A plan whose queries ran in forks equals a serial one, also as the parent of an edit."""

import itertools
import os

import psutil
import pytest

from benchmarks.company import generate_company, iter_edits
from retrycheck import forks
from retrycheck.model.loader import ModelLoader
from retrycheck.planner import forked_queries
from retrycheck.planner.planner import Planner, ServicePlan
from retrycheck.relations.index import ModelIndex
from retrycheck.relations.views import DerivedRelations
from retrycheck.schema.options import RunOptions


@pytest.fixture
def company(monkeypatch):
    monkeypatch.setattr(forks, "count_usable_cores", lambda: 2)
    monkeypatch.setattr(forked_queries, "TRIAL_SECONDS", 0)
    return generate_company(seed=3, scale=0.03, is_tangled=True)


def plan_files(planner, loader, files):
    plan = planner.plan_run(loader.load(files).model, RunOptions())
    return plan, {name: service.context.hazards for name, service in plan.services.items()}


def test_forks_give_the_hazards_and_the_derived_relations_of_one_process(company, monkeypatch):
    loader, planner, pids = ModelLoader(), Planner(""), []
    update = forked_queries.run_query
    monkeypatch.setattr(
        forked_queries,
        "run_query",
        lambda *arguments: pids.append(os.getpid()) or update(*arguments),
    )
    forked, hazards = plan_files(planner, loader, company.files)
    assert pids == []
    monkeypatch.setattr(forked_queries, "TRIAL_SECONDS", 10**6)
    serial, expected = plan_files(Planner(""), loader, company.files)
    assert hazards == expected
    assert any(hazards.values())
    assert forked.derived._entries.keys() == serial.derived._entries.keys() != set()
    monkeypatch.setattr(forked_queries, "TRIAL_SECONDS", 0)
    pids.clear()
    for edit in itertools.islice(iter_edits(company, seed=3, weights={"new_forward": 1}), 2):
        files = company.files | edit.changed_files
        assert plan_files(planner, loader, files)[1] == plan_files(Planner(""), loader, files)[1]
    assert pids == []


def test_forks_update_the_derived_relations_of_an_edit(company, monkeypatch):
    loader, planner = ModelLoader(), Planner("")
    plan_files(planner, loader, company.files)
    compute_entries, batch_sizes = forked_queries._Runner.compute_entries, []

    def record_batch(self, keys):
        batch_sizes.append(len(keys))
        compute_entries(self, keys)

    for kind in ("busiest_topic", "new_forward"):
        files = company.files | next(iter_edits(company, 3, {kind: 1})).changed_files
        with monkeypatch.context() as patch:
            patch.setattr(forked_queries._Runner, "compute_entries", record_batch)
            plan, hazards = plan_files(planner, loader, files)
        assert hazards == plan_files(Planner(""), loader, files)[1]
        # Only a level with a single entry is not worth a fork.
        assert set(batch_sizes) <= {1} and len(batch_sizes) < 20
        separate = DerivedRelations(plan.index.relations, None, set())
        entries = {key: entry for key, entry in plan.derived._entries.items() if entry}
        assert all(entry.values == separate.get_values(key) for key, entry in entries.items())


def test_lints_of_a_first_plan_start_before_its_collisions(company, monkeypatch):
    model, others = ModelLoader().load(company.files).model, set(psutil.Process().children())
    create_comparison, fork_counts = ModelIndex._create_comparison, []

    def count_forks(*arguments):
        fork_counts.append(len(set(psutil.Process().children()) - others))
        return create_comparison(*arguments)

    monkeypatch.setattr(ModelIndex, "_create_comparison", count_forks)
    steps = Planner("").iter_planning_steps(model, RunOptions())
    next(step for step in steps if fork_counts)
    assert fork_counts == [2]
    steps.close()
    assert set(psutil.Process().children()) <= others


def test_stopped_planning_ends_its_forks(company):
    model, others = ModelLoader().load(company.files).model, set(psutil.Process().children())
    steps = Planner("").iter_planning_steps(model, RunOptions())
    next(step for step in steps if isinstance(step, ServicePlan))
    assert len(set(psutil.Process().children()) - others) == 2
    steps.close()
    assert set(psutil.Process().children()) <= others
