"""The planner's limit on work gives unknown, and depends on the model alone."""

import math

import pytest

from benchmarks.company import generate_company
from retrycheck.lints import queries
from retrycheck.model.loader import ModelLoader
from retrycheck.planner import forked_queries
from retrycheck.planner.planner import Planner
from retrycheck.relations import views, work_limit
from retrycheck.schema.options import RunOptions
from tests.support.models import REPOSITORY_ROOT, load_document
from tests.support.random_routes import generate_forwarding_model
from tests.support.runs import get_obligations, run_model
from tests.support.work_counts import record_work_counts


@pytest.fixture(autouse=True)
def run_queries_in_process(monkeypatch):
    monkeypatch.setattr(forked_queries, "MIN_FORKED_SECONDS", math.inf)


@pytest.fixture
def work_counts(monkeypatch):
    """The work of each query of a lint, in the order in which they ran."""
    return record_work_counts(monkeypatch, queries)


def test_analysis_that_reaches_the_limit_makes_its_operation_unknown(monkeypatch):
    paths = (REPOSITORY_ROOT / "examples" / "freight").glob("*.yaml")
    files = {path.name: path.read_bytes() for path in paths}
    monkeypatch.setattr(queries, "ANALYSES", [lambda *_: work_limit.spend_work(10**9)])
    obligations = get_obligations(run_model(ModelLoader().load(files), select=("*.*",))).values()
    assert {obligation.verdict for obligation in obligations} == {"unknown"}
    assert all("limit" in {b.cause for b in obligation.blockers} for obligation in obligations)


def test_work_does_not_depend_on_memos(work_counts):
    company = generate_company(seed=3, scale=0.05, is_tangled=True)
    model = ModelLoader().load(company.files).model
    first_planner = Planner("")
    first_planner.plan_run(model, RunOptions())
    cold_counts = work_counts.copy()
    work_counts.clear()
    Planner("").plan_run(model, RunOptions())
    assert work_counts == cold_counts
    assert max(cold_counts) > 500


@pytest.mark.parametrize("has_cycles", [False, True])
def test_work_grows_in_proportion_to_the_forwarding_handlers(monkeypatch, has_cycles):
    counts = []
    for handler_count in (60, 600):
        work = []
        monkeypatch.setattr(views, "spend_work", lambda work=work: work.append(1))
        model = load_document(generate_forwarding_model(handler_count, 12, has_cycles)).model
        Planner("").plan_run(model, RunOptions())
        counts.append(len(work))
    assert 5 * counts[0] < counts[1] < 15 * counts[0]


def test_tangled_company_needs_a_fraction_of_the_limit(work_counts):
    company = generate_company(seed=2, scale=0.3, wide_share=0, is_tangled=True)
    plan = Planner("").plan_run(ModelLoader().load(company.files).model, RunOptions())
    assert max(work_counts) < work_limit.MAX_WORK / 2
    hazards = [hazard for each in plan.services.values() for hazard in each.context.hazards]
    assert len(hazards) > 100
    assert not any(hazard.kind == "is_analyzed" for hazard in hazards)
