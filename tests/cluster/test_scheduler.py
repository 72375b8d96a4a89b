"""The scheduler as a state machine: events go in, and instructions come out."""

import math
import random

import msgspec
import pytest
from msgspec.structs import asdict, astuple, force_setattr

from retrycheck.checker.coverage import is_exhaustive
from retrycheck.checker.engines import search_in_order
from retrycheck.cluster import messages
from retrycheck.cluster.interfaces import WorkerInfo, WorkerRecalled
from retrycheck.cluster.messages import (
    BatchReport,
    RunChecks,
    SearchTasks,
    StartLease,
    StopAssignment,
    TasksDeclined,
    TasksReport,
)
from retrycheck.cluster.scheduling import instructions
from retrycheck.cluster.scheduling.fairness import Flow, compute_fair_level
from retrycheck.cluster.scheduling.scheduler import Scheduler
from retrycheck.cluster.scheduling.settings import SchedulerSettings
from retrycheck.cluster.transport import TransportError, decode_message
from retrycheck.slices.engines import SearchBudget
from retrycheck.slices.results import CheckTask, LocalResult
from retrycheck.slices.searches import ScenarioSearch, SearchTask
from tests.support.fuzzing import FIRST_SEED
from tests.support.scripted_checker import (
    create_result,
    create_task,
    get_task_script,
    read_script,
    run_check,
)

EXTREME_NUMBERS = [0, 1, 59, 2**40, 2**62, 2**63, 1e-320, 1e9, 1e300, math.inf, math.nan, True]


class Harness:
    """Plays the adapter and the workers. `assignments` holds the unanswered messages."""

    def __init__(self, worker_count, **settings):
        self.scheduler = Scheduler(SchedulerSettings(**settings))
        self.default_flow = Flow("alice")
        self.assignments = []
        self.waiters = {}
        self.results = {}
        self.searches = {}
        self.stopped_ids = set()
        self.lease_events = []
        for index in range(worker_count):
            self.add_worker(f"worker {index:02}")

    def add_worker(self, worker_id):
        self.scheduler.add_worker(WorkerInfo(worker_id, "machine", "127.0.0.1:1", 2**30))
        self.scheduler.handle_message(worker_id, messages.LongSlotOffered())

    def add_check(self, name, flow=None, waiter=None, **script):
        flow = flow or self.default_flow
        key, task = create_task(name, **script)
        self.waiters[flow, key] = waiter or name
        self.scheduler.add_checks(flow, [(key, messages.encode_raw(task))])
        return key

    def remove_check(self, key, flow=None):
        flow = flow or self.default_flow
        del self.waiters[flow, key]
        self.scheduler.remove_checks(flow, [key])

    def execute_instructions(self):
        cancelled_ids = []
        for instruction in self.scheduler.take_instructions():
            match instruction:
                case instructions.DeliverResults(flow, results):
                    for key, result in results:
                        waiter = self.waiters.pop((flow, key))
                        self.results[waiter] = msgspec.msgpack.decode(result, type=LocalResult)
                case instructions.SendMessage(worker_id, RunChecks() | SearchTasks() as message):
                    self.assignments.append((worker_id, message))
                case instructions.SendMessage(worker_id, StartLease(assignment_id)):
                    self.scheduler.handle_message(worker_id, messages.LeaseAccepted(assignment_id))
                case instructions.SendMessage(worker_id, StopAssignment(assignment_id)):
                    self.stopped_ids.add(assignment_id)
                case instructions.StartPartitionedSearch(lease_id, task):
                    self.searches[lease_id] = task
                case instructions.CancelPartitionedSearch(lease_id):
                    del self.searches[lease_id]
                    cancelled_ids.append(lease_id)
                case instructions.DeliverLeaseEvent(_, event):
                    self.lease_events.append(event)
        for lease_id in cancelled_ids:
            self.scheduler.searches.finish_partitioned_search(lease_id, "a cancellation")
        return self.execute_instructions() if cancelled_ids else self.assignments

    def answer_assignment(self, position=0, item_count=None, seconds=0.01):
        """Report the first `item_count` items, or all, and hand the rest back."""
        worker_id, message = self.execute_instructions().pop(position)
        report = create_report(message, item_count, seconds)
        self.scheduler.handle_message(worker_id, report)
        if isinstance(message, SearchTasks) and message.is_long:
            self.scheduler.handle_message(worker_id, messages.LongSlotOffered())
        self.execute_instructions()
        return worker_id, report

    def answer_short_assignments(self, seconds=0.01):
        while positions := [
            position
            for position, (_, message) in enumerate(self.execute_instructions())
            if not getattr(message, "is_long", False)
        ]:
            self.answer_assignment(positions[0], seconds=seconds)

    def advance_ticks(self, tick_count):
        for _ in range(tick_count):
            for worker_id in self.scheduler.slots.workers:
                self.scheduler.record_activity(worker_id)
            self.scheduler.handle_tick()
            self.execute_instructions()

    def list_indexes(self, waiter):
        return [record.list_index for record in self.results[waiter].scenario_search.records]


def decode_task(request):
    return msgspec.msgpack.decode(request.task, type=CheckTask)


def list_names(message):
    return [read_script(decode_task(request).slice)["name"] for request in message.requests]


def run_request(request):
    result = run_check(decode_task(request), messages.decode_completed_searches(request), None)
    return messages.encode_outcome(request, result)


def create_report(message, item_count, seconds):
    if isinstance(message, RunChecks):
        outcomes = list(map(run_request, message.requests[:item_count]))
        return BatchReport(message.assignment_id, outcomes, 0, seconds)
    if item_count == 0:
        return TasksReport(message.assignment_id, TasksDeclined())
    slice_ = msgspec.msgpack.decode(message.scenario_search, type=ScenarioSearch).slice
    results = []
    for task in message.tasks[:item_count]:
        script = get_task_script(slice_, task)
        if script.get("seconds", 0) > message.seconds:
            break
        results.append(create_result(task, script))
    return TasksReport(message.assignment_id, messages.TasksSearched(results, 0.0, seconds))


def test_a_few_checks_are_spread_over_the_workers():
    harness = Harness(4)
    for index in range(8):
        harness.add_check(str(index))
    assert [len(message.requests) for _, message in harness.execute_instructions()] == [2] * 4


def test_batches_grow_while_they_finish_and_shrink_when_they_are_handed_back():
    harness = Harness(1)
    flow = Flow("alice")
    for index in range(1000):
        harness.add_check(str(index), flow)
    sizes = []
    for item_count in (None, None, None, 2, 2, 2):
        sizes.append(len(harness.execute_instructions()[0][1].requests))
        harness.answer_assignment(item_count=item_count)
    assert sizes == [16, 32, 64, 128, 65, 33]
    assert list(harness.results) == [str(index) for index in range(16 + 32 + 64 + 6)]


@pytest.mark.parametrize(
    ("worker_count", "flow_seconds", "slice_seconds"),
    [(8, 1000, 0.05), (50, 1000, 0.1), (200, 0, 0.05), (200, 100, 0.125), (200, 1000, 0.25)],
)
def test_only_an_old_run_on_many_workers_gets_longer_slices(
    worker_count, flow_seconds, slice_seconds
):
    harness = Harness(worker_count)
    harness.add_check("check", Flow("alice", worker_seconds=flow_seconds))
    ((_, message),) = harness.execute_instructions()
    assert message.slice_seconds == pytest.approx(slice_seconds)


def test_equal_keys_share_one_execution_until_the_last_waiter_leaves():
    harness = Harness(0)
    key = harness.add_check("shared", waiter="first")
    harness.add_check("shared", Flow("bob"), waiter="second")
    harness.add_check("shared", Flow("carol"), waiter="third")
    harness.remove_check(key)
    harness.remove_check(harness.add_check("cancelled"))
    harness.add_worker("a")
    harness.add_worker("b")
    assert [list_names(message) for _, message in harness.execute_instructions()] == [["shared"]]
    harness.answer_assignment()
    assert set(harness.results) == {"second", "third"}


def test_a_shared_check_does_not_wait_in_the_backlog_of_its_first_waiter():
    harness = Harness(1)
    for index in range(1000):
        harness.add_check(str(index))
    harness.add_check("999", Flow("bob"), waiter="bob")
    harness.answer_assignment()
    harness.answer_assignment()
    assert "bob" in harness.results


def test_a_submitter_with_many_runs_gets_no_more_workers_than_another():
    harness = Harness(12)
    for flow_index, flow in enumerate([Flow("alice"), Flow("alice"), Flow("alice"), Flow("bob")]):
        for index in range(500):
            harness.add_check(f"{flow_index} {index}", flow)
    flow_indexes = [list_names(message)[0][0] for _, message in harness.execute_instructions()]
    assert sorted(flow_indexes) == list("001122333333")


def test_a_silent_worker_is_removed_and_its_late_result_is_ignored():
    harness = Harness(2)
    harness.add_check("check")
    ((silent_id, _),) = harness.execute_instructions()
    for _ in range(6):
        harness.scheduler.handle_message("worker 01", messages.WorkerHeartbeat())
        harness.scheduler.handle_tick()
    assert list(harness.scheduler.slots.workers) == ["worker 01"]
    harness.execute_instructions()
    harness.add_worker(silent_id)
    harness.answer_assignment()
    assert harness.results == {}
    duplicate = harness.answer_assignment()
    harness.scheduler.handle_message(*duplicate)
    harness.execute_instructions()
    assert list(harness.results) == ["check"]


@pytest.mark.parametrize("script", [{}, {"list_count": 1}])
def test_the_failure_of_one_machine_with_many_workers_is_no_fault(script):
    harness = Harness(10)
    harness.add_check("check", **script)
    if script:
        harness.answer_assignment()
    while harness.execute_instructions():
        worker_id, _ = harness.assignments.pop()
        harness.scheduler.remove_worker(worker_id, "its machine failed")
    harness.advance_ticks(1)
    while harness.assignments:
        harness.answer_assignment()
    assert harness.results["check"].verdict == "proven"


def test_a_worker_that_reports_too_many_checks_is_removed():
    harness = Harness(1)
    harness.add_check("check")
    ((worker_id, message),) = harness.execute_instructions()
    report = BatchReport(message.assignment_id, [run_request(*message.requests)] * 2, 0, 0.0)
    harness.scheduler.handle_message(worker_id, report)
    harness.execute_instructions()
    assert (harness.results, harness.scheduler.slots.workers) == ({}, {})


@pytest.mark.parametrize("list_indexes", [(0, 1), (1,)])
def test_a_worker_that_reports_other_tasks_is_removed(list_indexes):
    harness = Harness(1)
    harness.add_check("search", list_count=1)
    harness.answer_assignment()
    ((worker_id, message),) = harness.assignments
    results = [create_result(SearchTask(index), {}) for index in list_indexes]
    searched = messages.TasksSearched(results, 0.0, 0.0)
    harness.scheduler.handle_message(worker_id, TasksReport(message.assignment_id, searched))
    harness.execute_instructions()
    assert (harness.results, harness.scheduler.slots.workers) == ({}, {})


def list_task_batches(harness):
    return [item for item in harness.execute_instructions() if isinstance(item[1], SearchTasks)]


def start_search(harness, name, flow=None, list_count=10_000, **script):
    """Return the worker on which the check was suspended."""
    harness.add_check(name, flow, list_count=list_count, **script)
    return harness.answer_assignment(-1)[0]


def test_subtasks_spread_over_the_workers_and_close_the_tree():
    harness = Harness(8)
    lists = {"0": {"subtask_count": 8}, "0.3": {"subtask_count": 2}}
    start_search(harness, "search", list_count=1, lists=lists)
    harness.answer_assignment()
    paths = [task.path for _, message in list_task_batches(harness) for task in message.tasks]
    assert (paths, len(harness.assignments)) == ([(index,) for index in range(8)], 8)
    harness.answer_short_assignments()
    assert is_exhaustive(harness.results["search"].scenario_search)
    assert len(harness.list_indexes("search")) == 11


def test_each_task_of_the_solver_gets_a_worker_at_once_and_is_never_partitioned():
    harness = Harness(16, reserved_fraction=0)
    start_search(harness, "search", list_count=3, engine="solver", lists={"*": {"seconds": 100}})
    batches = {worker_id: len(each.tasks) for worker_id, each in list_task_batches(harness)}
    assert list(batches.values()) == [1] * 3
    harness.advance_ticks(90)
    assert (harness.stopped_ids, harness.searches) == (set(), {})
    while harness.assignments:
        harness.answer_assignment()
    assert is_exhaustive(harness.results["search"].scenario_search)


def test_a_task_of_the_solver_that_outlasts_its_budget_is_a_fault_of_its_list_only():
    harness = Harness(2)
    start_search(harness, "search", list_count=2, engine="solver", lists={"0": {"seconds": 10**6}})
    while harness.assignments:
        harness.answer_assignment()
    result = harness.results["search"].scenario_search
    assert "solver" in result.find_fault()
    assert [record.is_frontier_empty for record in result.records] == [False, True]


def test_progress_never_falls_when_a_task_starts_again():
    harness = Harness(2)
    key = harness.add_check("hot", list_count=1, lists={"*": {"seconds": 9}})
    harness.answer_short_assignments()
    counts = []
    for state_count in (500, 900, None, 100, 300):
        worker_id, message = harness.assignments[0]
        if state_count is None:
            harness.scheduler.remove_worker(harness.assignments.pop()[0], "it was killed")
        else:
            progress = messages.TasksProgress(message.assignment_id, state_count)
            harness.scheduler.handle_message(worker_id, progress)
        harness.advance_ticks(1)
        counts.append(harness.scheduler.get_progress(key).state_count)
    assert counts == [500, 900, 900, 1000, 1200]


def test_each_search_prefers_the_worker_that_has_lowered_it():
    harness = Harness(16)
    owner_ids = {}
    for name in "abc":
        lists = {".".join("0" * depth): {"subtask_count": 1} for depth in range(1, 30)}
        worker_id = start_search(harness, name, list_count=1, lists=lists)
        owner_ids[harness.assignments[-1][1].search_key] = worker_id
    for _ in range(20):
        batches = list_task_batches(harness)
        assert {message.search_key: owner for owner, message in batches} == owner_ids
        harness.answer_assignment()


def test_a_search_of_small_tasks_does_not_wait_for_the_long_slots_of_a_hot_search():
    harness = Harness(8, reserved_fraction=0)
    start_partitioned_search(harness)
    harness.add_check("edit", Flow("alice"), list_count=2000)
    harness.answer_short_assignments(seconds=0.1)
    assert harness.list_indexes("edit") == list(range(2000))


def test_a_long_search_and_the_backlog_of_its_run_get_half_of_the_slots_each():
    harness = Harness(8)
    flow = Flow("alice")
    start_search(harness, "search", flow)
    for index in range(5000):
        harness.add_check(str(index), flow)
    for _ in range(16):
        harness.answer_assignment(item_count=4)
    assert (len(list_task_batches(harness)), len(harness.assignments)) == (4, 8)


@pytest.mark.parametrize("submitter", ["alice", "bob"])
def test_a_long_search_does_not_starve_a_check_on_the_only_worker(submitter):
    harness = Harness(1)
    start_search(harness, "search")
    harness.add_check("check", Flow(submitter))
    for _ in range(2):
        harness.answer_assignment()
    assert list(harness.results) == ["check"]


def test_a_search_that_is_lowered_everywhere_does_not_starve_another_of_its_run():
    harness = Harness(1)
    start_search(harness, "first")
    first_key = harness.assignments[0][1].search_key
    harness.add_check("second", list_count=10_000)
    for _ in range(3):
        harness.answer_assignment()
    assert harness.assignments[0][1].search_key != first_key
    harness.advance_ticks(3)
    harness.answer_assignment()
    assert harness.assignments[0][1].search_key == first_key


@pytest.mark.parametrize("submitter", ["alice", "bob"])
def test_a_large_run_gets_a_smaller_share_than_a_small_one_but_never_none(submitter):
    harness = Harness(17)
    for name, flow in [("large", Flow("alice", worker_seconds=10**6)), ("small", Flow(submitter))]:
        for index in range(100):
            harness.add_check(f"{name} {index}", flow)
    names = [list_names(message)[0].split()[0] for _, message in harness.execute_instructions()]
    assert (names.count("large"), names.count("small")) == (1, 16)


def start_backlog(harness, check_count=5000):
    for index in range(check_count):
        harness.add_check(str(index))
    return list(harness.execute_instructions())


@pytest.mark.parametrize("submitter", ["alice", "bob"])
def test_a_small_run_and_its_solver_tasks_overtake_the_running_checks_of_a_backlog(submitter):
    harness = Harness(8)
    backlog = start_backlog(harness)
    start_search(harness, "edit", Flow(submitter), list_count=6, engine="solver")
    assert len({worker_id for worker_id, _ in list_task_batches(harness)}) == 6
    while harness.assignments != backlog:
        harness.answer_assignment(-1)
    assert list(harness.results) == ["edit"]


def test_a_backlog_gets_no_second_slot_and_leaves_an_overtaken_worker_alone():
    harness = Harness(4)
    assert len(start_backlog(harness)) == 4
    harness.add_check("edit", Flow("bob"))
    worker_id = harness.execute_instructions()[-1][0]
    harness.answer_assignment([each for each, _ in harness.assignments].index(worker_id))
    assert [each for each, _ in harness.assignments].count(worker_id) == 1


def test_the_tasks_of_an_edit_go_to_workers_that_run_no_check():
    harness = Harness(8)
    for index in range(4):
        harness.add_check(str(index))
    harness.execute_instructions()
    start_search(harness, "search", list_count=4, engine="solver")
    assert len({worker_id for worker_id, _ in harness.assignments}) == 8


def test_a_check_resumes_on_the_worker_that_suspended_it():
    harness = Harness(8)
    worker_id = start_search(harness, "search", list_count=4, engine="solver")
    for _ in range(4):
        harness.answer_assignment()
    assert [each for each, _ in harness.assignments] == [worker_id]


def test_each_worker_runs_consecutive_checks_of_a_backlog():
    harness = Harness(4)
    start_backlog(harness, 1000)
    indexes = {}
    for _ in range(4 * 16):
        worker_id, message = harness.assignments[0]
        indexes.setdefault(worker_id, []).append(int(list_names(message)[0]))
        harness.answer_assignment(item_count=1)
    assert list(indexes.values()) == [list(range(n, n + 16)) for n in range(0, 128, 32)]


def test_a_violation_waits_a_limited_time_for_an_earlier_task():
    harness = Harness(2, violation_wait_ticks=2)
    harness.add_check(
        "search",
        list_count=9,
        lists={"1": {"seconds": 9}, "3": {"violates": True}},
    )
    harness.answer_short_assignments()
    harness.advance_ticks(2)
    ((_, slow_batch),) = harness.assignments
    assert harness.results == {}
    harness.advance_ticks(1)
    harness.answer_short_assignments()
    assert harness.list_indexes("search") == [0, 2, 3]
    assert slow_batch.assignment_id in harness.stopped_ids


@pytest.mark.parametrize("tick_count", [0, 3])
def test_result_of_a_search_with_a_state_limit_does_not_depend_on_its_duration(tick_count):
    """Each task has 10 states, so list 1 exceeds `state_count` in its subtask."""
    harness = Harness(2, violation_wait_ticks=2)
    harness.add_check(
        "search",
        list_count=9,
        lists={"1": {"seconds": 9, "subtask_count": 1}, "3": {"violates": True}},
        limits={"state_count": 15, "ends_search": True},
    )
    harness.answer_short_assignments()
    harness.advance_ticks(tick_count)
    while harness.execute_instructions():
        harness.answer_assignment()
    result = harness.results["search"].scenario_search
    assert result.find_violation() is None
    assert "more than 15 states" in result.find_limit()


def test_slow_task_of_a_search_with_a_state_limit_is_not_partitioned():
    harness = Harness(2)
    lists = {"*": {"seconds": 5 * SchedulerSettings().long_task_seconds}}
    harness.add_check("search", list_count=1, lists=lists, limits={"state_count": 5})
    while harness.execute_instructions():
        harness.answer_assignment()
    assert not harness.searches
    assert "more than 5 states" in harness.results["search"].scenario_search.find_limit()


@pytest.mark.parametrize(("worker_count", "long_count"), [(1, 1), (2, 2), (4, 3), (16, 14)])
def test_an_old_search_leaves_the_reserved_workers_to_a_young_one(worker_count, long_count):
    harness = Harness(worker_count)
    harness.add_check("hot", list_count=1000, lists={"*": {"seconds": 9}})
    harness.answer_short_assignments(seconds=100)
    assert len(harness.assignments) == long_count
    harness.add_check("young", Flow("bob"), list_count=1, lists={"*": {"seconds": 1}})
    harness.answer_short_assignments()
    assert len(harness.assignments) == min(long_count + 1, worker_count)


def start_partitioned_search(harness):
    key = harness.add_check("hot", list_count=1, lists={"*": {"seconds": 10**6}})
    for _ in range(3):
        harness.answer_assignment()
    (lease,) = harness.scheduler.leases.leases.values()
    lease.requested_count = 1000
    harness.execute_instructions()
    return key, lease


def test_only_a_check_with_the_same_key_finds_the_stored_result_of_a_partitioned_search():
    def get_search_key(check_key):
        harness = Harness(2)
        _, task = create_task("hot", list_count=1, lists={"*": {"seconds": 10**6}})
        harness.scheduler.add_checks(harness.default_flow, [(check_key, messages.encode_raw(task))])
        while not harness.searches:
            harness.answer_assignment()
        return next(iter(harness.searches.values())).search_key

    assert get_search_key(b"cached") == get_search_key(b"cached") != get_search_key(b"salted")


def test_a_lease_grows_onto_new_workers_and_frees_them_when_it_is_cancelled():
    harness = Harness(8)
    key, lease = start_partitioned_search(harness)
    assert sorted(lease.grants) == [f"worker {index:02}" for index in range(1, 8)]
    harness.add_worker("worker 08")
    harness.execute_instructions()
    assert harness.scheduler.get_progress(key).worker_count == 8
    harness.remove_check(key)
    harness.execute_instructions()
    assert (harness.searches, len(harness.stopped_ids)) == ({}, 8)
    assert harness.scheduler.get_statistics().busy_worker_count == 0


def test_leases_that_open_together_share_the_workers_from_the_start():
    harness = Harness(8, reserved_fraction=0)
    leases = [harness.scheduler.leases.open_lease() for _ in range(2)]
    for lease in leases:
        lease.requested_count = 1000
        harness.execute_instructions()
    assert [len(lease.grants) for lease in leases] == [4, 4]


@pytest.mark.parametrize(("submitter", "expected_count"), [("alice", 1), ("bob", 2)])
def test_a_partitioned_search_does_not_wait_for_that_of_another_submitter(
    submitter, expected_count
):
    harness = Harness(8)
    start_partitioned_search(harness)
    harness.add_check("other", Flow(submitter), list_count=1, lists={"*": {"seconds": 10**6}})
    for _ in range(3):
        harness.answer_assignment()
    assert len(harness.searches) == expected_count


def test_a_lease_is_recalled_to_its_fair_share_when_tasks_wait():
    harness = Harness(8, reserved_fraction=0)
    start_partitioned_search(harness)
    harness.add_check("other", Flow("bob"), list_count=50, lists={"*": {"seconds": 9}})
    harness.answer_short_assignments()
    harness.advance_ticks(5)
    assert sum(isinstance(event, WorkerRecalled) for event in harness.lease_events) == 4


@pytest.mark.parametrize("outcome", ["KeyError()", create_result(SearchTask(1), {})])
def test_a_failed_partitioned_search_is_a_fault(outcome):
    harness = Harness(2)
    _, lease = start_partitioned_search(harness)
    harness.scheduler.searches.finish_partitioned_search(lease.lease_id, outcome)
    harness.execute_instructions()
    assert harness.results["hot"].cause == "fault"


@pytest.mark.parametrize(
    ("capacity", "demands", "level"),
    [(8, [100], 8), (8, [100, 100], 4), (8, [100, 2], 6), (1, [5, 5, 5], 1), (9, [100, 0], 9)],
)
def test_fair_levels(capacity, demands, level):
    assert compute_fair_level(capacity, demands) == level


def create_random_script(generator):
    if generator.random() < 0.5:
        return {}
    count = generator.randint(1, 20)
    lists, names = {}, [str(generator.randrange(count)) for _ in range(3)]
    for _ in range(12):
        name = names.pop(generator.randrange(len(names)))
        subtask_count = generator.randint(1, 4)
        lists[name] = {
            "seconds": generator.choice([0, 0, 1, 10**6]),
            "violates": generator.random() < 0.1,
            "subtask_count": subtask_count,
        }
        names += (f"{name}.{position}" for position in range(subtask_count))
    limits = {"leaf_count": generator.choice([5, 10, 100]), "ends_search": generator.random() < 0.3}
    return {"list_count": count, "lists": lists, "limits": limits}


def search_in_one_process(name, script):
    pending = run_check(create_task(name, **script)[1], {}, None)
    slice_ = pending.scenario_search.slice
    pending.engine.search_task = lambda task, *_: create_result(task, get_task_script(slice_, task))
    budget = SearchBudget(math.inf, 0)
    return search_in_order(pending.engine, pending.scenario_search.limits, budget)[0].build_result()


def apply_random_event(harness, generator):
    scheduler = harness.scheduler
    choice = generator.random()
    if choice < 0.04 and scheduler.slots.workers:
        worker_id = generator.choice(list(scheduler.slots.workers))
        scheduler.remove_worker(worker_id, "it was killed")
        harness.add_worker(generator.choice([worker_id, str(generator.random())]))
    elif choice < 0.06:
        scheduler.handle_message(
            generator.choice(list(scheduler.slots.workers)), messages.Draining()
        )
        harness.add_worker(str(generator.random()))
    elif choice < 0.1:
        harness.advance_ticks(1)
    elif choice < 0.15 and harness.searches:
        lease_id, task = harness.searches.popitem()
        script = get_task_script(task.scenario_search.slice, task.search_task)
        result = create_result(task.search_task, script)
        scheduler.searches.finish_partitioned_search(lease_id, result)
    elif harness.assignments:
        position = generator.randrange(len(harness.assignments))
        item_count = generator.choice([None, None, 0, 1, 3])
        duplicate = harness.answer_assignment(position, item_count, generator.random())
        scheduler.handle_message(*duplicate)
    harness.execute_instructions()


@pytest.mark.parametrize("seed", range(100))
def test_results_do_not_depend_on_losses_cancellations_or_timing(seed):
    generator = random.Random(seed)
    harness = Harness(generator.randint(1, 9), maximum_loss_count=10**6, violation_wait_ticks=10**6)
    flows = [Flow(submitter) for submitter in "aabc"]
    scripts = [create_random_script(generator) for _ in range(12)]
    waiters = {}
    for waiter in range(1, 41):
        index = generator.randrange(len(scripts))
        flow = generator.choice(flows)
        key, _ = create_task(str(index), **scripts[index])
        # A pending key that is added again gets one result.
        waiters.pop(harness.waiters.get((flow, key)), None)
        harness.add_check(str(index), flow, waiter, **scripts[index])
        waiters[waiter] = (key, flow, index)
        harness.execute_instructions()
        for _ in range(generator.randrange(8)):
            apply_random_event(harness, generator)
        if generator.random() < 0.3 and (other := generator.choice(list(waiters))) not in (
            harness.results
        ):
            harness.remove_check(*waiters.pop(other)[:2])
    for _ in range(20_000):
        if not (harness.execute_instructions() or len(harness.results) < len(waiters)):
            break
        apply_random_event(harness, generator)

    assert harness.results.keys() == waiters.keys()
    for waiter, (_, _, index) in waiters.items():
        assert harness.results[waiter].reason == str(index)
        if script := scripts[index]:
            expected = search_in_one_process(str(index), script)
            assert harness.results[waiter].scenario_search == expected
    statistics = harness.scheduler.get_statistics()
    assert statistics.busy_worker_count == statistics.unfinished_check_count == 0
    assert statistics.search_count == statistics.partitioned_search_count == 0


def mutate_report(report, generator):
    """Replace a number in `report`. Return it as the server decodes it, or `None` if it cannot."""
    parts = [report]
    for part in parts:
        values = [*astuple(part), *getattr(part, "outcomes", ())]
        parts += [value for value in values if isinstance(value, messages.Message)]
    members = [
        (part, name)
        for part in parts
        for name, value in asdict(part).items()
        if isinstance(value, int | float)
    ]
    force_setattr(*generator.choice(members), generator.choice(EXTREME_NUMBERS))
    try:
        return decode_message(messages.WORKER_REPORT_DECODER, msgspec.msgpack.encode(report))
    except TransportError:
        return None


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + 20))
def test_wrong_numbers_in_a_report_never_stop_the_scheduler(seed):
    generator = random.Random(seed)
    harness = Harness(4)
    scheduler = harness.scheduler
    for index in range(200):
        key = harness.add_check(str(index), list_count=generator.randint(1, 60))
        for _ in range(4):
            if not harness.execute_instructions():
                break
            worker_id, message = harness.assignments.pop()
            report = mutate_report(create_report(message, 3, 0.01), generator)
            if report is not None:
                scheduler.handle_message(worker_id, report)
            harness.advance_ticks(1)
            harness.add_worker(worker_id)
        harness.execute_instructions()
        if str(index) not in harness.results:
            harness.remove_check(key)
    assert scheduler.get_statistics().unfinished_check_count == 0


def test_a_cancelled_search_can_still_tell_its_workers_to_remove_its_segments():
    harness = Harness(8)
    key, _ = start_partitioned_search(harness)
    harness.remove_check(key)
    instruction = harness.scheduler.take_instructions()[-1]
    assert isinstance(instruction, instructions.CancelPartitionedSearch)
    assert harness.scheduler.leases.leases[instruction.lease_id].grants
    harness.scheduler.searches.finish_partitioned_search(instruction.lease_id, "a cancellation")
    assert not harness.scheduler.leases.leases


def test_a_resumable_search_loses_its_workers_before_it_is_cancelled():
    harness = Harness(8)
    key, _ = start_partitioned_search(harness)
    harness.scheduler.searches.mark_searches_resumable()
    harness.remove_check(key)
    assert not harness.scheduler.leases.leases
