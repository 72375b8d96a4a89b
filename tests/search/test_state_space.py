"""A search over partitions of `StateSpace` finds what the search in one process does."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from retrycheck.checker.coverage import is_exhaustive
from retrycheck.premises.slicing import build_requirement_slice, iter_obligation_ids
from retrycheck.schema.requirements import Bounds
from retrycheck.search import state_space
from retrycheck.search.contexts import capture_context
from retrycheck.search.engine import Reduction, lower_search
from retrycheck.semantics.execution.interpreter import Interpreter
from retrycheck.semantics.traces.replay import replay_trace
from retrycheck.slices.engines import create_task_result
from retrycheck.slices.searches import ScenarioSearch, SearchTask
from tests.support.alias_slices import generate_alias_slice
from tests.support.dense_slices import generate_dense_slice
from tests.support.kernel_searches import lower_samples, search_all, search_first_leaf, search_list
from tests.support.models import REPOSITORY_ROOT, load_corpus_model, load_path, load_text
from tests.support.random_slices import list_seed_batches

PARTITION_COUNT = 3
MODEL_NAMES = (
    "transactional_outbox",
    "lock_with_expiry",
    "lost_update_snapshot",
    "provider_key_fresh",
    "plain_insert_poison_message",
    "keyed_routing_overlapping_handoff",
    "rejected_on_conflict",
)
REDUCTIONS = tuple(each for each in Reduction if each != Reduction.INDEPENDENCE)
EDGE_BOUNDS = (Bounds(retries=0, redeliveries=0), Bounds(inputs=1))
MAX_INTERPRETED_STATE_COUNT = 3000
MAX_PARTITIONED_LEAF_COUNT = 40
OVERFLOWING_MODEL = """
externals: {psp: {idempotency: none}}
services:
  shop:
    operations:
      pay:
        request: {fields: {id: string, is_large: bool}, identity: id}
        steps:
          - if: CONDITION
            then: [{let: {n0: 1000000, DOUBLINGS}}, {call: psp, values: {total: n45}}]
            else: {call: psp}
"""


class LevelSearch:
    """Searches level by level, and starts again whenever the context must be wider."""

    def __init__(self, search, task):
        self.context_count = 0
        context = search.prepare_context(task)
        while context is not None:
            self.context_count += 1
            self.space = search.open_state_space(task, context)
            context = self.run_levels()

    def run_levels(self):
        space = self.space
        self.sets = [space.create_state_set(1 << 28) for _ in range(PARTITION_COUNT)]
        self.parents, self.trace, self.edges = {}, None, set()
        successors = np.empty((4096, space.word_count), np.uint64)
        parent_indexes = np.empty(len(successors), np.int32)
        frontier = self.insert_states(space.get_initial_states(), [None])
        self.summary = space.expand_states(frontier[:0], successors, parent_indexes).summary
        while len(frontier):
            expansion = space.expand_states(frontier, successors, parent_indexes)
            self.summary = expansion.summary
            if expansion.wider_context is not None:
                return expansion.wider_context
            if expansion.violating_index is not None:
                self.trace = space.build_trace(self.get_path(frontier[expansion.violating_index]))
                return None
            count = expansion.successor_count
            parents = frontier[parent_indexes[:count]]
            self.edges.update(map(bytes, np.hstack((parents, successors[:count]))))
            new_states = self.insert_states(successors[:count], parents)
            frontier = np.concatenate([frontier[expansion.expanded_count :], new_states])
        return None

    def insert_states(self, states, parents):
        hashes = np.empty(len(states), np.uint64)
        self.space.compute_owner_hashes(states, hashes)
        are_new = np.zeros(len(states), np.bool_)
        for partition, state_set in enumerate(self.sets):
            (indexes,) = np.nonzero(hashes % PARTITION_COUNT == partition)
            is_new = np.empty(len(indexes), np.bool_)
            state_set.insert_states(states[indexes], is_new)
            are_new[indexes] = is_new
        for index in np.flatnonzero(are_new):
            self.parents[states[index].tobytes()] = parents[index]
        return states[are_new]

    def get_path(self, state):
        path = [state]
        while (parent := self.parents[path[-1].tobytes()]) is not None:
            path.append(parent)
        return np.array(path[::-1])

    def compute_coverage(self):
        counts, digests = zip(*(each.compute_coverage() for each in self.sets), strict=True)
        return sum(counts), sum(digests) % 2**64


class PartitionedEngine:
    """Searches the first leaf of every task over partitions."""

    def __init__(self, engine):
        self._engine, self.list_count = engine, engine.list_count

    def search_task(self, task, _budget, _stop_event):
        search = LevelSearch(self._engine, task)
        summary = replace(search.summary, violation=search.trace)
        return create_task_result(
            task, summary, search.space.subtask_cubes, *search.compute_coverage()
        )


def count_edges(interpreter):
    """Return the number of distinct pairs of a reachable state and its successor."""
    pending, edge_count = [interpreter.get_initial_state()], 0
    visited = set(pending)
    while pending:
        successors = {each.state for each in interpreter.iter_transitions(pending.pop())}
        edge_count += len(successors)
        pending += successors - visited
        visited |= successors
    return edge_count


def compare_searches(name, use_reductions):
    """Return the largest number of contexts that a search needed."""
    model, context_counts = load_corpus_model(name).model, []
    for obligation_id in iter_obligation_ids(model):
        scenario_search = ScenarioSearch(
            build_requirement_slice(model, obligation_id), "may", use_reductions
        )
        search = lower_search(scenario_search, REDUCTIONS)
        task = SearchTask(search.list_count - 1)
        (expected,), partitioned = (
            search_first_leaf(search, task).records,
            LevelSearch(search, task),
        )
        context_counts.append(partitioned.context_count)
        if expected.summary.violation is not None:
            replay_trace(scenario_search.slice, "may", partitioned.trace)
            continue
        assert partitioned.trace is None
        assert partitioned.summary == expected.summary
        if not use_reductions:
            assert partitioned.compute_coverage() == (expected.state_count, expected.digest)
    return max(context_counts)


@pytest.mark.parametrize("use_reductions", [False, True])
@pytest.mark.parametrize("name", MODEL_NAMES)
def test_partitions_add_up_to_the_local_search(name, use_reductions):
    compare_searches(name, use_reductions)


@pytest.mark.parametrize("use_reductions", [False, True])
@pytest.mark.parametrize("variant", ["bug", "fix"])
def test_context_has_the_histories_that_show_orphaned_work(variant, use_reductions):
    path = REPOSITORY_ROOT / f"tests/cases/semantics/charge_then_slot_taken_{variant}.yaml"
    slice_ = build_requirement_slice(load_path(path).model, "shop.book/recoverability")
    search = lower_search(ScenarioSearch(slice_, "may", use_reductions))
    result = search_all(PartitionedEngine(search))
    assert is_exhaustive(result) == (variant == "fix")
    if variant == "bug":
        replay_trace(slice_, "may", result.find_violation())


@pytest.mark.parametrize("condition", ["input.is_large", "not input.is_large"])
def test_leaf_that_reaches_a_limit_hides_no_violation_of_another(condition):
    doublings = ", ".join(f"n{index + 1}: n{index} + n{index}" for index in range(45))
    text = OVERFLOWING_MODEL.replace("CONDITION", condition).replace("DOUBLINGS", doublings)
    model = load_text(text).model
    slice_ = build_requirement_slice(model, "shop.pay/idempotency")
    search = lower_search(ScenarioSearch(slice_, "may", True))
    violation = search_all(PartitionedEngine(search)).find_violation()
    assert violation is not None
    replay_trace(slice_, "may", violation)


@pytest.mark.parametrize("name", MODEL_NAMES)
def test_context_has_every_member_that_the_baseline_sets(monkeypatch, name):
    """A member that is added to `Scenario` and omitted from contexts fails this test."""
    captured = []

    def read_members(workspace):
        machine = workspace.machine
        return {
            (type(record), member_name): getattr(record, member_name)
            for record in (machine.scenario, machine.valuation, machine.symmetry)
            for member_name, member in record.members.items()
            if isinstance(member.annotation, type) and issubclass(member.annotation, int)
        }

    def capture_members(workspace):
        captured.append(read_members(workspace))
        return capture_context(workspace)

    monkeypatch.setattr(state_space, "capture_context", capture_members)
    model = load_corpus_model(name).model
    for obligation_id in iter_obligation_ids(model):
        slice_ = build_requirement_slice(model, obligation_id)
        search = lower_search(ScenarioSearch(slice_, "may", use_reductions=False))
        task = SearchTask(search.list_count - 1)
        space = search.open_state_space(task, search.prepare_context(task))
        assert read_members(space._workspace) == captured.pop(), obligation_id


def test_digest_survives_the_repacking_of_a_large_search():
    model = load_path(REPOSITORY_ROOT / "benchmarks" / "hot_operation.yaml").model
    bounds = {"inputs": 2, "concurrency": 3, "retries": 1, "redeliveries": 1}
    slice_ = build_requirement_slice(model, "ledger.settle/idempotency", bounds)
    search = lower_search(ScenarioSearch(slice_, "may", use_reductions=False))
    (expected,) = search_first_leaf(search, SearchTask(1)).records
    assert expected.state_count > 1 << 17
    partitioned = LevelSearch(search, SearchTask(1))
    assert partitioned.compute_coverage() == (expected.state_count, expected.digest)


@pytest.mark.parametrize("use_reductions", [False, True])
def test_wider_contexts_do_not_change_the_result(monkeypatch, use_reductions):
    monkeypatch.setattr(state_space, "_QUIET_STEP_COUNT", 0)
    assert compare_searches("transactional_outbox", use_reductions) > 1


@pytest.mark.parametrize("seeds", list_seed_batches(24, 8), ids=str)
def test_partitioned_leaves_and_their_subtasks_cover_every_list(monkeypatch, seeds):
    """Without saturation, workers meet new atoms, and some of those break a symmetry."""
    compared_count = 0
    for seed in seeds:
        monkeypatch.setattr(state_space, "_QUIET_STEP_COUNT", seed % 2 * 1000)
        slice_ = replace(generate_alias_slice(seed), bounds=Bounds(2, 2, seed % 3 // 2, 0))
        search = lower_search(ScenarioSearch(slice_, "may", use_reductions=True), REDUCTIONS)
        expected = search_all(search)
        if sum(record.leaf_count for record in expected.records) > MAX_PARTITIONED_LEAF_COUNT:
            continue
        actual = search_all(PartitionedEngine(search))
        assert is_exhaustive(actual) == is_exhaustive(expected), seed
        if trace := actual.find_violation():
            replay_trace(slice_, "may", trace)
        elif expected.find_violation():  # Random walks can meet a limit before the violation.
            assert any(record.summary.limit for record in actual.records), seed
        elif is_exhaustive(expected):  # A limit ends the two searches at different states.
            assert actual.collect_reached_steps() == expected.collect_reached_steps(), seed
            assert actual.collect_repeats() == expected.collect_repeats(), seed
        compared_count += 1
    assert compared_count


@pytest.mark.parametrize("seeds", list_seed_batches(48, 16), ids=str)
def test_kernel_has_the_transitions_of_the_interpreter(seeds):
    """State counts hide a step that waits wrongly, if another order reaches the same state."""
    edge_count = 0
    for seed in seeds:
        slice_ = replace(generate_dense_slice(seed), bounds=EDGE_BOUNDS[seed % len(EDGE_BOUNDS)])
        search = lower_samples(ScenarioSearch(slice_, "may", use_reductions=False))
        index = random.Random(seed).randrange(search.list_count)
        record = search_list(search, index)
        is_complete = record is not None and record.is_frontier_empty
        if is_complete and 0 < record.state_count <= MAX_INTERPRETED_STATE_COUNT:
            interpreter = Interpreter(slice_, "may", search.scenarios[index])
            expected = count_edges(interpreter)
            assert len(LevelSearch(search, SearchTask(index)).edges) == expected, seed
            edge_count += expected
    assert edge_count
