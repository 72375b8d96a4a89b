"""The work of the lints follows the size of a model, and that of an edit follows the edit."""

import copy
import json
import math
import os

import pytest

from retrycheck import forks
from retrycheck.analysis.footprints import Channel
from retrycheck.lints import queries, sibling_payments, successors
from retrycheck.model.loader import ModelLoader
from retrycheck.planner import forked_queries
from retrycheck.planner.planner import Planner
from retrycheck.relations import views
from retrycheck.relations.index import ModelIndex
from retrycheck.schema.options import RunOptions
from tests.support import growing_models
from tests.support.models import load_document
from tests.support.work_counts import record_work_counts

SIZES = (16, 48)
SHAPES = [
    "topic_ring",
    "ring_with_tests",
    "published_column",
    "stored_column",
    "two_sends",
    "sweepers",
    "swept_subscriber",
    "siblings",
    "fan_in",
    "busy_cycle",
]


@pytest.fixture
def work_counts(monkeypatch):
    """The work of each query and of each derived relation."""
    monkeypatch.setattr(forked_queries, "MIN_FORKED_SECONDS", math.inf)
    return record_work_counts(monkeypatch, queries, views)


def add_log_step(document):
    """Return `document` with a `bookkeeping` insert in the first operation of its last service."""
    document = copy.deepcopy(document)
    *_, service = document["services"].values()
    service.setdefault("tables", {})["log"] = {"key": "entry_id", "bookkeeping": True}
    operation, *_ = service["operations"].values()
    operation["steps"].insert(0, {"insert": "log", "key": "fresh()"})
    return document


def count_work(work_counts, shape, size):
    """Return the work of a first plan, and that of the plan of an edit."""
    document = json.loads(json.dumps(getattr(growing_models, f"build_{shape}")(size)))
    loader, planner, totals = ModelLoader(), Planner(""), []
    for version in (document, add_log_step(document)):
        work_counts.clear()
        model = loader.load({"model.json": json.dumps(version).encode()}).model
        plan = planner.plan_run(model, RunOptions())
        hazards = [hazard for each in plan.services.values() for hazard in each.context.hazards]
        assert "is_analyzed" not in {hazard.kind for hazard in hazards}
        totals.append(sum(work_counts))
    return totals


@pytest.mark.parametrize("shape", SHAPES)
def test_work_grows_in_proportion_to_the_model(work_counts, shape):
    (cold, edit), (large_cold, large_edit) = (count_work(work_counts, shape, n) for n in SIZES)
    assert 2 * cold < large_cold < 3.6 * cold
    # An edit can rebuild the summaries of its topics, but repeats no query of another subscriber.
    assert 0 < large_edit < edit + 25 * (SIZES[1] - SIZES[0])


def test_successors_without_timer_or_poller_grow_with_the_pairs_of_operations(monkeypatch):
    monkeypatch.setattr(forked_queries, "MIN_FORKED_SECONDS", math.inf)
    create_successor, calls, call_counts = successors.create_successor, [], []
    monkeypatch.setattr(
        successors, "create_successor", lambda *a: calls.append(None) or create_successor(*a)
    )
    for size in (6, 12):
        claim = growing_models.INCREMENT | {"where": f"row.total < {size}", "as": "is_claimed"}
        send = {"if": "is_claimed", "then": [growing_models.build_publish("left", amount=1)]}
        operations = {
            f"send_{i}": growing_models.build_handler("", claim, send) for i in range(size)
        }
        document = growing_models.build_model(("left",), {"source": operations})
        calls.clear()
        Planner("").plan_run(load_document(json.loads(json.dumps(document))).model, RunOptions())
        call_counts.append(len(calls))
    assert 3 * call_counts[0] < call_counts[1] < 5 * call_counts[0]


def test_sends_with_derived_identities_need_only_the_routes_of_their_keys():
    model = load_document(growing_models.build_swept_subscriber(5)).model
    comparison = ModelIndex(model)._collisions._comparisons[Channel("left", is_topic=True)]
    assert [start.values for start in comparison.starts] == [()] * 5


def test_forks_trace_each_sibling_once_before_the_queries(monkeypatch, tmp_path):
    model, log = load_document(growing_models.build_siblings(20)).model, tmp_path / "traces"
    expected = Planner("").plan_run(model, RunOptions())
    trace_work = sibling_payments.map_relayed_work

    def log_trace(starts):
        with log.open("a") as file:
            file.write(f"{os.getpid()}\n")
        return trace_work(starts)

    monkeypatch.setattr(sibling_payments, "map_relayed_work", log_trace)
    monkeypatch.setattr(forks, "count_usable_cores", lambda: 4)
    monkeypatch.setattr(forked_queries, "MIN_FORKED_SECONDS", 0)
    monkeypatch.setattr(forked_queries, "TRIAL_SECONDS", 0)
    plan = Planner("").plan_run(model, RunOptions())
    process_ids = log.read_text().split()
    assert len(process_ids) == 20
    assert str(os.getpid()) not in process_ids
    for name, service in expected.services.items():
        assert plan.services[name].context.hazards == service.context.hazards
