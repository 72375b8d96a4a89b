"""The results of the solver's tasks: limits, stops, determinism and readable traces."""

import os
import subprocess
import sys
import threading
import time

import pytest

from benchmarks.company.wide.services import generate_wide_model
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.semantics.bounds.input_lists import list_input_lists
from retrycheck.semantics.traces.replay import replay_trace
from retrycheck.slices.engines import SearchBudget
from retrycheck.slices.searches import ScenarioSearch, SearchLimits, SearchTask
from retrycheck.solver.engine import create_solver_engine
from retrycheck.symbolic.terms import FALSE
from retrycheck.symbolic.values import Formulas
from tests.support.models import REPOSITORY_ROOT, load_text
from tests.support.solver_checks import BUDGET, search_list
from tests.support.solver_slices import generate_solver_slice

MODEL = """
topics:
  orders: {fields: {id: string, amount: int}, identity: id}
externals:
  mailer: {idempotency: none}
  printer: {idempotency: none}
services:
  shop:
    tables:
      log: {key: id, columns: {n: int}, unique: false}
    operations:
      notify:
        subscribe: orders
        steps:
          - {if: input.amount > 70, then: [{call: mailer}, {call: printer}]}
      append:
        subscribe: orders
        steps:
          - {insert: log, key: input.id, values: {n: 1}}
          - {update: log, key: input.id, set: {n: 2}}
runtime:
  operations:
    shop.notify: {delivery: at_least_once}
"""


def build_slice(operation):
    return build_requirement_slice(load_text(MODEL).model, f"shop.{operation}/idempotency")


def test_a_trace_is_short_and_readable():
    trace = search_list(build_slice("notify"), "must", 0).violation
    assert 70 < trace.scenario.inputs[0].fields["amount"] <= 1000
    assert [each.kind for each in trace.actions].count("deliver") == 1
    assert not {"lose", "timeout"} & {each.kind for each in trace.actions}
    assert len(trace.actions) <= 9


def test_a_task_reports_each_finding():
    slice_ = build_slice("notify")
    summary = search_list(slice_, "must", 0)
    assert len(summary.further_violations) >= 1
    assert replay_trace(slice_, "must", summary.violation).violation.finding_key.target == "mailer"
    assert [each.target for each in summary.exhausting_findings] == ["mailer", "printer"]
    assert summary.reached_steps == (1, 2)


def test_an_exhausted_budget_is_a_limit():
    limits = SearchLimits(solver_resource_count=10)
    summary = search_list(build_slice("notify"), "may", 0, limits=limits)
    assert summary.violation is None
    assert "10 resource units" in summary.limit


def test_a_construct_without_an_encoding_is_a_limit():
    assert "databases differ" in search_list(build_slice("append"), "may", 0).limit


def test_a_definition_without_a_solution_is_a_limit(monkeypatch):
    monkeypatch.setattr(Formulas, "is_in_range", lambda *arguments: FALSE)
    assert "has no execution" in search_list(build_slice("notify"), "may", 0).limit


@pytest.mark.parametrize("has_stop_request", [True, False])
def test_a_stop_request_or_the_deadline_interrupts_a_task(has_stop_request):
    wide = generate_wide_model(1, 5)
    name = next(iter(wide.verdicts))
    slice_ = build_requirement_slice(load_text(wide.text).model, name)
    engine = create_solver_engine(ScenarioSearch(slice_, "may", False, "solver"))
    stop_event, start = threading.Event(), time.process_time()
    if has_stop_request:
        threading.Timer(0.3, stop_event.set).start()
    budget = BUDGET if has_stop_request else SearchBudget(0.3, BUDGET.memory_bytes)
    assert engine.search_task(SearchTask(1), budget, stop_event) is None
    assert time.process_time() - start < 10


def test_results_do_not_depend_on_the_hash_seed():
    script = (
        "from tests.support.solver_checks import search_list\n"
        "from tests.support.solver_slices import FAMILIES, generate_solver_slice\n"
        "for family in FAMILIES:\n"
        "    print(search_list(generate_solver_slice(family, 2), 'may', 0))\n"
    )
    outputs = {
        subprocess.check_output(
            [sys.executable, "-c", script],
            cwd=REPOSITORY_ROOT,
            env=os.environ | {"PYTHONHASHSEED": seed},
        )
        for seed in ("1", "2")
    }
    assert len(outputs) == 1


def test_importing_the_engine_does_not_import_z3():
    script = "import sys, retrycheck.solver.engine; sys.exit('z3' in sys.modules)"
    subprocess.run([sys.executable, "-c", script], check=True)


@pytest.mark.parametrize("seed", range(12))
def test_reductions_keep_the_verdict(seed):
    slice_ = generate_solver_slice("calls", seed)
    index = min(1, len(list_input_lists(slice_)) - 1)
    reduced, complete = (search_list(slice_, "may", index, each) for each in (True, False))
    assert (reduced.violation is None) == (complete.violation is None)
