"""The result of a search does not depend on the order in which its tasks finish."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from retrycheck.checker.coverage import is_exhaustive
from retrycheck.checker.task_trees import TaskTree
from retrycheck.schema.traces import Scenario, Trace
from retrycheck.semantics.bounds.input_lists import MAX_LIST_COUNT
from retrycheck.slices.engines import create_task_result
from retrycheck.slices.searches import FULL_LIMITS, ExplorationSummary, SearchLimits, SearchTask

TRACE = Trace(Scenario((), {}), ())


def create_result(list_index, *path, subtask_count=0, new_cube_count=0, **summary):
    task, cubes = SearchTask(list_index, path), [b"cube"] * subtask_count
    result = create_task_result(task, ExplorationSummary(**summary), cubes, state_count=10)
    return replace(result, new_cube_count=new_cube_count)


def build_in_every_order(root, others, limits=FULL_LIMITS):
    """`root` is the result of list 0 of two. Return the one result of all orders of `others`."""
    results = []
    for order in permutations(others):
        tree = TaskTree(2, limits)
        for result in (root, *order):
            tree.add_result(result)
        results.append(tree.build_result())
    assert results == results[:1] * len(results)
    return results[0]


def list_tasks(result):
    return [(record.list_index, *record.path) for record in result.records]


def test_the_first_record_of_a_list_holds_its_findings():
    others = [create_result(0, 0, reached_steps=(2,)), create_result(0, 1, reached_steps=(1, 2))]
    result = build_in_every_order(create_result(0, subtask_count=2), [*others, create_result(1)])
    assert is_exhaustive(result)
    assert [record.summary.reached_steps for record in result.records] == [(1, 2), (), (), ()]


def test_a_violation_ends_the_search_at_its_position():
    others = [create_result(0, 0), create_result(0, 1, violation=TRACE), create_result(0, 2)]
    result = build_in_every_order(create_result(0, subtask_count=3), [*others, create_result(1)])
    assert (list_tasks(result), result.find_violation()) == ([(0,), (0, 0), (0, 1)], TRACE)


@pytest.mark.parametrize(("ends_search", "later_tasks"), [(False, [(1,)]), (True, [])])
def test_a_limit_before_a_violation_hides_it_on_every_machine(ends_search, later_tasks):
    others = [create_result(0, 0, new_cube_count=9), create_result(0, 1, violation=TRACE)]
    root = replace(create_result(0, subtask_count=2, new_cube_count=2), size_hint="input.flag")
    limits = SearchLimits(leaf_count=10, ends_search=ends_search)
    result = build_in_every_order(root, [*others, create_result(1)], limits)
    assert (list_tasks(result), result.find_violation()) == ([(0,), (0, 0), *later_tasks], None)
    assert "more than 10 cases, which multiply mostly by input.flag" in result.find_limit()
    assert result.find_fault() is None and not is_exhaustive(result)


def test_the_limit_of_one_cube_hides_no_violation_in_another():
    others = [create_result(0, 0, limit="overflow"), create_result(0, 1, violation=TRACE)]
    assert build_in_every_order(create_result(0, subtask_count=2), others).find_violation()


def test_a_cube_beyond_the_state_limit_ends_only_its_list():
    others = [create_result(0, 0, limit="states"), create_result(0, 1)]
    others.append(create_result(1, violation=TRACE))
    limits = SearchLimits(state_count=100)
    result = build_in_every_order(create_result(0, subtask_count=2), others, limits)
    assert (list_tasks(result), result.find_violation()) == ([(0,), (0, 0), (1,)], TRACE)


def test_states_count_against_their_limit_across_tasks():
    others = [create_result(0, position) for position in range(3)]
    limits = SearchLimits(state_count=25, ends_search=True)
    result = build_in_every_order(create_result(0, subtask_count=3), others, limits)
    assert list_tasks(result) == [(0,), (0, 0), (0, 1)]
    assert "more than 25 states" in result.find_limit()


def test_a_limit_toward_which_a_partitioned_search_counted_is_no_fault():
    root = create_result(0, subtask_count=1, new_cube_count=11)
    root = replace(root, records=(replace(root.records[0], epoch=1),))
    result = build_in_every_order(root, [], SearchLimits(leaf_count=10))
    assert result.find_fault() is None and "more than 10 cases" in result.find_limit()


def test_truncated_lists_prove_nothing():
    tree = TaskTree(MAX_LIST_COUNT + 1, FULL_LIMITS)
    for task in tree.list_root_tasks():
        tree.add_result(create_result(task.list_index))
    result = tree.build_result()
    assert not is_exhaustive(result) and "Lower `bounds.inputs`" in result.find_limit()
