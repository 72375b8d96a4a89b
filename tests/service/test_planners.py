"""The planners of a server: cold starts, forks, a blocked planner and one that has grown."""

import asyncio
import contextlib
import os
import signal
import time

import psutil
import pytest

from retrycheck.client.manifest import build_manifest
from retrycheck.service.planner.backend import PlannerBackend
from retrycheck.service.planner.pool import PlannerPool
from retrycheck.service.planner.sizes import SMALL_PAGE_COUNT
from retrycheck.service.planner.slots import PlannerCall
from retrycheck.service.planner.snapshots import MIN_MODEL_BYTES
from tests.support.cluster import get_metric, is_running, kill_process_tree, wait_until
from tests.support.nodes import create_unique_files, get_causes, submit_and_wait_for_checks
from tests.support.stores import Store

PLANNER_COUNT = 3
# Each load of a large model logs its process and the number of loads that its memory has seen.
# It then waits for as long as the gate file exists.
LOG_LOADS = """
import os, time
from retrycheck.model.loader import ModelLoader

load, load_counts = ModelLoader.load, [0]

def log_load(self, files, *rest):
    if len(files) > 1:
        with open({log_path!r}, "a") as log:
            log.write(f"{{os.getpid()}} {{load_counts[0]}}\\n")
        load_counts[0] += 1
        while os.path.exists({gate_path!r}):
            time.sleep(0.02)
    return load(self, files, *rest)

ModelLoader.load = log_load

from retrycheck.service.planner import supply

maintain_planners = supply.PlannerSupply.maintain_planners

async def log_planners(self, *arguments):
    await maintain_planners(self, *arguments)
    slots = (self.template, *self.slots) if self.base else ()
    with open({log_path!r} + ".pids", "a") as log:
        print(*(slot.planner._process.pid for slot in slots), file=log)

supply.PlannerSupply.maintain_planners = log_planners
"""
# Planning a model with the service `endless` takes steps forever.
SLOW_PLANNING = """
from retrycheck.planner.planner import Planner

iter_planning_steps = Planner.iter_planning_steps

def iter_slow_steps(self, model, options):
    while "endless" in model.services:
        sum(range(100_000))
        yield None
    yield from iter_planning_steps(self, model, options)

Planner.iter_planning_steps = iter_slow_steps
"""
# A planner that has no plan with the service `merged` computes for as long as the gate file exists.
# It logs each such plan that it begins and completes.
WIDE_MERGE = """
from retrycheck.planner.planner import Planner
from retrycheck.service.planner import slots

slots.EXCLUSIVE_SECONDS, iter_planning_steps, plans = 0.5, Planner.iter_planning_steps, []

def log_event(event):
    with open({log_path!r}, "a") as log:
        print(event, file=log)

def iter_wide_steps(self, model, options):
    if "merged" in model.services and not plans:
        log_event("begun")
        try:
            while os.path.exists({gate_path!r}):
                sum(range(100_000))
                yield None
        except GeneratorExit:
            log_event("stopped")
            raise
        plans.append(log_event("completed"))
    yield from iter_planning_steps(self, model, options)

Planner.iter_planning_steps = iter_wide_steps
"""
# A wide base finds no room among the wide runs, and is at once long enough to lose its planner.
NO_ROOM_FOR_WIDE_RUNS = """
from retrycheck.service.planner import pool, wide_runs

pool.LONG_RUN_FACTOR, try_acquire = 1, wide_runs.WideRuns.try_acquire
wide_runs.WideRuns.try_acquire = lambda self, call: not call.is_base and try_acquire(self, call)
"""
PAUSE_TEMPLATE = """
async def keep_template(*_):
    pass

supply.PlannerSupply._advance_template = keep_template
"""
MEMORY_LIMIT_BYTES = 400 * 2**20
LEAK_MEMORY = f"""
from retrycheck.model.loader import ModelLoader
from retrycheck.service.planner import supply

supply.MIN_MEMORY_LIMIT_BYTES, load, leaked = {MEMORY_LIMIT_BYTES}, ModelLoader.load, []
ModelLoader.load = lambda self, files, *rest: (
    leaked.append(b"x" * ({MEMORY_LIMIT_BYTES} * ("leak.yaml" in files)))
    or load(self, files, *rest)
)
"""
# A container in which one planner with an edit leaves 7% of the memory, and two leave nothing.
# Each pass over the memory logs the number of such planners.
CAP_MEMORY = """
import contextlib, pathlib, psutil
from retrycheck.service.planner import wide_runs

directory, load_files = pathlib.Path({directory!r}), ModelLoader.load
free_memory = supply.PlannerSupply._free_memory

def load_edit(self, files, *rest):
    if "edit.yaml" in files:
        (directory / f"{{os.getpid()}}.pid").touch()
    return load_files(self, files, *rest)

def count_planners():
    count = 0
    for path in directory.glob("*.pid"):
        with contextlib.suppress(psutil.Error):
            count += psutil.Process(int(path.stem)).status() != psutil.STATUS_ZOMBIE
    return count

async def log_count(self):
    with open(directory / "counts", "a") as log:
        print(count_planners(), file=log)
    await free_memory(self)

ModelLoader.load, supply.PlannerSupply._free_memory = load_edit, log_count
supply._MIN_FREED_BYTES, supply._MEMORY_INTERVAL_SECONDS = 0, 0.1
supply.measure_free_fraction = wide_runs.measure_free_fraction = lambda: (
    {{0: 0.25, 1: 0.07}}.get(count_planners(), 0.0)
)
"""
LOG_MAINTENANCE = """
maintain_planners = supply.PlannerSupply.maintain_planners

async def log_planner(self, *arguments):
    await maintain_planners(self, *arguments)
    with open({log_path!r}, "a") as log:
        log.write(f"{{self.slots[0].planner._process.pid}}\\n")

supply.PlannerSupply.maintain_planners = log_planner
"""


class LoggedServer:
    def __init__(self, deployment, directory):
        directory.mkdir()
        self.log_path, self.gate_path = directory / "loads", directory / "gate"
        self.log_path.touch()
        self.log_path.with_suffix(".pids").write_text("\n")
        self._deployment = deployment

    def start(self, further_prelude=""):
        prelude = LOG_LOADS.format(log_path=str(self.log_path), gate_path=str(self.gate_path))
        prelude += further_prelude
        self.node = self._deployment.start_server(f"--planners={PLANNER_COUNT}", prelude=prelude)
        self.client = self._deployment.create_client(self.node)
        self._deployment.callback(self.gate_path.unlink, missing_ok=True)
        return self

    def list_loads(self):
        """Return the process ID and the number of earlier loads, for each load."""
        return [tuple(map(int, line.split())) for line in self.log_path.read_text().splitlines()]

    def count_cold_loads(self):
        return sum(earlier_count == 0 for _, earlier_count in self.list_loads())

    def list_planners(self):
        """Return the template and then the planners of the pool, once the template has a base."""
        pids = self.log_path.with_suffix(".pids").read_text().splitlines()[-1].split()
        with contextlib.suppress(psutil.NoSuchProcess):
            return [psutil.Process(int(pid)) for pid in pids]
        return []

    def wait_for_forks(self):
        """Return the planner that loaded the model, and the template with its forks."""
        wait_until(lambda: get_metric(self.node.url, "retrycheck_warm_planners") >= PLANNER_COUNT)
        source = psutil.Process(self.list_loads()[0][0])
        planners = wait_until(lambda: len(found := self.list_planners()) > PLANNER_COUNT and found)
        wait_until(lambda: psutil.Process(self.node.process.pid).children() == [source])
        return source, [planner for planner in planners if planner != source]


def create_large_files():
    files = {f"padding{index}.yaml": b"services: {}\n" for index in range(600)}
    assert len(build_manifest(files).page_digests) > SMALL_PAGE_COUNT
    return files | create_unique_files()


def create_slow_files(index):
    return create_unique_files("endless") | {f"empty{index}.yaml": b"{}"}


def assert_proven(client, run_id):
    assert get_causes(client.wait_for_report(run_id)) == ["proven"] * 2


def wait_for_offered_workers(deployment):
    with contextlib.closing(Store(deployment.store_url)) as store:
        wait_until(lambda: store.query("SELECT 1 FROM servers WHERE worker_count > 0"))


def find_ended_run(client, run_ids):
    return next((run_id for run_id in run_ids if client.get_status(run_id).has_ended), None)


def wait_for_run_end(client, run_id, timeout_seconds):
    """Raise `TimeoutError`, so that an expected failure does not hide a failed assertion."""
    try:
        wait_until(lambda: client.get_status(run_id).has_ended, timeout_seconds)
    except AssertionError as error:
        state = client.get_status(run_id).state
        raise TimeoutError(f"{run_id} is {state} after {timeout_seconds} s") from error


@pytest.fixture
def server(deployment, tmp_path):
    return LoggedServer(deployment, tmp_path / "first").start()


@pytest.mark.parametrize("run_count", [5, 4 * PLANNER_COUNT], ids=["few", "beyond_planning_slots"])
def test_large_runs_wait_for_one_cold_load_and_small_runs_pass(deployment, server, run_count):
    deployment.start_workers(server.node)
    server.gate_path.touch()
    run_ids = [server.client.submit_run(create_large_files()).id for _ in range(run_count)]
    wait_until(server.list_loads)
    small_id = server.client.submit_run(create_unique_files()).id
    assert_proven(server.client, wait_until(lambda: find_ended_run(server.client, [small_id]), 90))
    assert len(server.list_loads()) == 1
    server.gate_path.unlink()
    for run_id in run_ids:
        assert_proven(server.client, run_id)
    server.wait_for_forks()
    assert server.count_cold_loads() == 1


@pytest.mark.parametrize("large_run_count", [1, 4])
def test_small_run_passes_the_cold_load_of_the_only_planner(
    sqlite_deployment, tmp_path, large_run_count
):
    log_path, gate_path = tmp_path / "loads", tmp_path / "gate"
    gate_path.touch()
    prelude = LOG_LOADS.format(log_path=str(log_path), gate_path=str(gate_path))
    node = sqlite_deployment.start_server("--planners=1", prelude=prelude)
    client = sqlite_deployment.create_client(node)
    for _ in range(large_run_count):
        client.submit_run(create_large_files())
    wait_until(log_path.exists)
    wait_for_run_end(client, client.submit_run(create_unique_files(), deadline_seconds=0.01).id, 10)


def test_queued_run_ends_soon_after_its_deadline(sqlite_deployment):
    prelude = "from retrycheck.service import coordinator\ncoordinator._ACTIVE_RUNS_PER_PLANNER = 1"
    client = sqlite_deployment.create_client(sqlite_deployment.start_server(prelude=prelude))
    # Without workers, this run holds the only execution slot until its deadline.
    blocking_id = client.submit_run(create_unique_files(), deadline_seconds=600).id
    wait_until(lambda: client.get_status(blocking_id).state == "running")
    queued_id = client.submit_run(create_unique_files(), deadline_seconds=0.01).id
    assert get_causes(client.wait_for_report(queued_id)) == ["deadline"] * 2
    assert client.get_status(blocking_id).state == "running"


def test_wait_in_the_queue_does_not_use_the_default_deadline(sqlite_deployment):
    prelude = """
from retrycheck.service import coordinator, queue_timer
coordinator._ACTIVE_RUNS_PER_PLANNER = 1
get_time = queue_timer.QueueTimer._get_time
queue_timer.QueueTimer._get_time = lambda self: 1000 * get_time(self)
"""
    server = sqlite_deployment.start_server(prelude=prelude)
    client = sqlite_deployment.create_client(server)
    blocking_id = client.submit_run(create_unique_files(), deadline_seconds=10**4).id
    wait_until(lambda: client.get_status(blocking_id).state == "running")
    queued_id = client.submit_run(create_unique_files()).id
    wait_until(lambda: get_metric(server.url, "retrycheck_queue_wait_seconds") > 100)
    sqlite_deployment.start_workers(server)
    assert_proven(client, queued_id)


def test_wait_for_a_planner_does_not_use_the_default_deadline(sqlite_deployment, tmp_path):
    prelude = "from retrycheck.service import queue_timer\nqueue_timer.DEFAULT_DEADLINE_SECONDS = 3"
    server = LoggedServer(sqlite_deployment, tmp_path / "server").start(prelude)
    client = server.client
    server.gate_path.touch()
    client.submit_run(create_large_files())
    wait_until(server.list_loads)
    start_time = time.monotonic()
    run_id = client.submit_run(create_large_files(), deadline_seconds=3).id
    wait_until(lambda: (each := client.get_status(run_id).progress) and each.elapsed_seconds > 3.5)
    server.gate_path.unlink()
    # Without workers, the run ends only at its deadline.
    assert get_causes(client.wait_for_report(run_id)) == ["deadline"] * 2
    assert time.monotonic() - start_time >= 6


@pytest.fixture
def slow_server(sqlite_deployment):
    server = sqlite_deployment.start_server("--planners=1", prelude=SLOW_PLANNING)
    sqlite_deployment.start_workers(server)
    return server


def test_submitter_cannot_hold_every_planner(sqlite_deployment, slow_server):
    holder = sqlite_deployment.create_client(
        slow_server, token=sqlite_deployment.create_token("holder")
    )
    run_ids = [holder.submit_run(create_slow_files(i), deadline_seconds=3600).id for i in range(5)]
    wait_until(lambda: holder.get_status(run_ids[0]).state == "running")
    client = sqlite_deployment.create_client(slow_server)
    assert_proven(client, client.submit_run(create_unique_files()).id)
    assert find_ended_run(holder, run_ids) is None


@pytest.mark.parametrize("cause", ["cancelled", "deadline"])
def test_planning_stops_when_the_run_ends(sqlite_deployment, slow_server, cause):
    client = sqlite_deployment.create_client(slow_server)
    deadline_seconds = 1 if cause == "deadline" else 3600
    run_id = client.submit_run(create_slow_files(0), deadline_seconds=deadline_seconds).id
    wait_until(lambda: client.get_status(run_id).state != "queued")
    if cause == "cancelled":
        client.cancel_run(run_id)
    assert get_causes(client.wait_for_report(run_id)) == [cause] * 2
    assert_proven(client, client.submit_run(create_unique_files()).id)


def test_no_run_is_given_to_a_planner_that_another_run_blocks(deployment, server):
    deployment.start_workers(server.node)
    server.gate_path.touch()
    blocking_id = server.client.submit_run(create_unique_files() | {"empty.yaml": b"{}"}).id
    wait_until(server.list_loads)
    for run_id in [server.client.submit_run(create_unique_files()).id for _ in range(20)]:
        assert_proven(server.client, run_id)
    assert server.client.get_status(blocking_id).state == "running"
    server.gate_path.unlink()
    assert_proven(server.client, blocking_id)
    assert get_metric(server.node.url, "retrycheck_takeovers_total") == 0


def test_idle_planner_returns_to_the_base_of_its_run_and_survives_an_invalid_one(
    deployment, server
):
    deployment.start_workers(server.node)
    base_id = server.client.submit_run(create_large_files()).id
    assert_proven(server.client, base_id)
    server.wait_for_forks()
    invalid_id = server.client.submit_run(create_large_files() | {"bad.yaml": b"["}).id
    wait_until(lambda: server.client.get_status(invalid_id).has_ended)
    # The invalid base is loaded too, for the check of the deployment.
    for run_id, own_count in ((base_id, 2), (invalid_id, 3)):
        load_count = len(server.list_loads())
        assert_proven(server.client, server.client.submit_run(create_large_files(), base=run_id).id)
        (run_pid, _), *_, (rewind_pid, _) = wait_until(
            lambda n=load_count, m=own_count: len(loads := server.list_loads()[n:]) == m and loads
        )
        assert run_pid == rewind_pid
    assert get_metric(server.node.url, "retrycheck_planner_failures_total") == 0


def test_idle_planners_follow_each_merge_while_the_template_pauses(deployment, tmp_path):
    server = LoggedServer(deployment, tmp_path / "server")
    client = server.start(PAUSE_TEMPLATE).client
    deployment.start_workers(server.node)
    assert_proven(client, client.submit_run(create_large_files()).id)
    server.wait_for_forks()
    for _ in range(2):
        load_count = len(server.list_loads())
        assert_proven(client, client.submit_run(create_large_files()).id)
        wait_until(lambda n=load_count: len(dict(server.list_loads()[n:])) == PLANNER_COUNT)


def test_planner_that_has_grown_is_replaced_and_no_run_is_interrupted(sqlite_deployment):
    node = sqlite_deployment.start_server(prelude=LEAK_MEMORY)
    sqlite_deployment.start_workers(node)
    client, process = sqlite_deployment.create_client(node), psutil.Process(node.process.pid)
    (planner,) = process.children()
    assert_proven(client, client.submit_run(create_unique_files() | {"leak.yaml": b"{}"}).id)
    while is_running(planner):
        assert_proven(client, client.submit_run(create_unique_files()).id)
    (successor,) = wait_until(lambda: [p for p in process.children() if p != planner])
    assert successor.memory_info().rss < MEMORY_LIMIT_BYTES
    assert get_metric(node.url, "retrycheck_planner_failures_total") == 0


def test_replaced_planners_with_waiting_runs_do_not_fill_the_memory(sqlite_deployment, tmp_path):
    server = LoggedServer(sqlite_deployment, tmp_path / "server")
    client = server.start(CAP_MEMORY.format(directory=str(tmp_path))).client
    workers, files = sqlite_deployment.start_workers(server.node), create_large_files()
    assert_proven(client, client.submit_run(files).id)
    server.wait_for_forks()
    kill_process_tree(workers.pid)

    def list_counts():
        return list(map(int, (tmp_path / "counts").read_text().split()))

    run_ids = []
    for _ in range(6):
        edit = files | create_unique_files() | {"edit.yaml": b"{}"}
        run_ids.append(client.submit_run(edit, deadline_seconds=3600).id)
        pass_count = len(list_counts()) + 10
        wait_until(lambda: len(list_counts()) > pass_count)  # noqa: B023
    wait_until(lambda: list_counts()[-1] == 1, 30)
    sqlite_deployment.start_workers(server.node)
    for run_id in run_ids:
        assert_proven(client, run_id)
    assert get_metric(server.node.url, "retrycheck_planner_failures_total") == 0


@pytest.mark.parametrize("create_files", [create_unique_files, create_large_files])
def test_idle_server_stops_replacing_planners_after_a_model_that_exceeds_the_limit(
    sqlite_deployment, tmp_path, create_files
):
    (log_path := tmp_path / "planners").touch()
    prelude = LEAK_MEMORY + LOG_MAINTENANCE.format(log_path=str(log_path))
    node = sqlite_deployment.start_server(prelude=prelude)
    sqlite_deployment.start_workers(node)
    client = sqlite_deployment.create_client(node)
    assert_proven(client, client.submit_run(create_files() | {"leak.yaml": b"{}"}).id)
    # One pass may have started before the run ended, and the next one replaces the planner.
    start = len(log_path.read_text().split()) + 1
    pids = wait_until(lambda: len(found := log_path.read_text().split()[start:]) > 3 and found)
    assert len(set(pids)) == 1


@pytest.mark.parametrize("is_publication", [False, True])
def test_paused_planner_is_replaced_long_before_the_hang_timeout(sqlite_deployment, is_publication):
    prelude = "import retrycheck.service.process_monitor as m\nm._BLOCKED_INTERVAL_COUNT = 3"
    node = sqlite_deployment.start_server(prelude=prelude)
    sqlite_deployment.start_workers(node)
    token = sqlite_deployment.create_token("ann", "--scope=publish:*/*")
    client = sqlite_deployment.create_client(node, token=token, retry_seconds=90)
    (planner,) = psutil.Process(node.process.pid).children()
    planner.suspend()
    if is_publication:
        run_id = client.publish_component("shop", "all", create_unique_files()).run.id
    else:
        run_id = client.submit_run(create_unique_files()).id
    wait_until(lambda: not is_running(planner), 90)
    assert_proven(client, run_id)


def test_long_runs_leave_an_isolated_planner_to_other_runs():
    pool = PlannerPool(PlannerBackend(database=None, workers=None), planner_count=1)

    async def hold_planner(started):
        async with pool.use_planner(PlannerCall(b""), is_isolated=True, is_long=True):
            started.set()
            await asyncio.Future()

    async def use_planners():
        started = asyncio.Event()
        holders = [asyncio.create_task(hold_planner(started)) for _ in range(2)]
        try:
            await started.wait()
            async with (
                asyncio.timeout(60),
                pool.use_planner(PlannerCall(b""), is_isolated=True) as assignment,
            ):
                assert assignment.planner.is_alive
        finally:
            for holder in holders:
                holder.cancel()
            await asyncio.wait(holders)

    asyncio.run(use_planners())


def test_forks_outlive_their_source_and_end_with_their_server(deployment, server):
    deployment.start_workers(server.node)
    assert_proven(server.client, server.client.submit_run(create_large_files()).id)
    source, forks = server.wait_for_forks()
    source.kill()
    forks += wait_until(lambda: set(server.list_planners()) - {source, *forks})
    assert_proven(server.client, server.client.submit_run(create_large_files()).id)
    assert server.count_cold_loads() == 1
    os.kill(server.node.process.pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, forks)))


def test_run_that_loses_every_planner_continues_on_a_fork_of_the_template(deployment, server):
    deployment.start_workers(server.node)
    base_id = server.client.submit_run(create_large_files()).id
    assert_proven(server.client, base_id)
    server.wait_for_forks()
    load_count = len(server.list_loads())
    server.gate_path.touch()
    run_id = server.client.submit_run(create_large_files(), base=base_id).id
    wait_until(lambda: len(server.list_loads()) > load_count)
    for planner in server.list_planners()[1:]:
        planner.kill()
    server.gate_path.unlink()
    assert_proven(server.client, run_id)
    assert server.count_cold_loads() == 1


@pytest.mark.parametrize("case", ["finished", "saturated", "cancelled"])
def test_wide_merge_is_planned_once(sqlite_deployment, tmp_path, case):
    is_merge_cancelled = case == "cancelled"
    log_path, gate_path = tmp_path / "plans", tmp_path / "gate"
    for path in (log_path, gate_path):
        path.touch()
    prelude = WIDE_MERGE.format(log_path=str(log_path), gate_path=str(gate_path))
    prelude += NO_ROOM_FOR_WIDE_RUNS if case == "saturated" else ""
    server = LoggedServer(sqlite_deployment, tmp_path / "server").start(prelude)
    sqlite_deployment.start_workers(server.node)
    client, files = server.client, create_large_files()
    assert_proven(client, base_id := client.submit_run(files).id)
    server.wait_for_forks()

    def count_events(event):
        return log_path.read_text().split().count(event)

    merged = files | create_unique_files("merged")
    merge_id = client.submit_run(merged).id
    wait_until(lambda: count_events("begun") == 1)
    edit_ids = [
        client.submit_run(merged | {f"edit{index}.yaml": b"{}"}, base=merge_id).id
        for index in range(2 * PLANNER_COUNT)
    ]
    # Neither a run without the merge nor a cancelled one waits for it.
    assert_proven(client, client.submit_run(create_large_files(), base=base_id).id)
    client.cancel_run(cancelled_id := edit_ids.pop())
    assert get_causes(client.wait_for_report(cancelled_id)) == ["cancelled"] * 2
    wait_until(lambda: count_events("begun") - count_events("stopped") == 1)
    if is_merge_cancelled:
        client.cancel_run(merge_id)
        assert get_causes(client.wait_for_report(merge_id)) == ["cancelled"] * 2
    gate_path.unlink()

    for run_id in edit_ids:
        assert_proven(client, run_id)
    if not is_merge_cancelled:
        assert_proven(client, merge_id)
        assert count_events("completed") == 1
    assert get_metric(server.node.url, "retrycheck_planner_failures_total") == 0


def test_wide_runs_leave_the_planners_to_small_runs_of_the_same_submitter(
    sqlite_deployment, tmp_path
):
    prelude = "from retrycheck.service.planner import slots\nslots.EXCLUSIVE_SECONDS = 0.5\n"
    server = LoggedServer(sqlite_deployment, tmp_path / "first").start(prelude + SLOW_PLANNING)
    sqlite_deployment.start_workers(server.node)
    client, files = server.client, create_large_files()
    assert_proven(client, base_id := client.submit_run(files).id)
    server.wait_for_forks()
    wide_ids = [
        client.submit_run(files | create_slow_files(i), base=base_id, deadline_seconds=3600).id
        for i in range(2 * PLANNER_COUNT + 1)
    ]
    small_id = client.submit_run(create_large_files(), base=base_id).id
    assert_proven(client, small_id)
    wait_until(lambda: get_metric(server.node.url, "retrycheck_wide_runs") == len(wide_ids))
    assert find_ended_run(client, wide_ids) is None
    # The last waits for a planner of their own.
    for run_id in reversed(wide_ids):
        client.cancel_run(run_id)
    for run_id in wide_ids:
        assert get_causes(client.wait_for_report(run_id)) == ["cancelled"] * 2
    wait_until(lambda: get_metric(server.node.url, "retrycheck_wide_runs") == 0)
    assert server.count_cold_loads() == 1
    assert get_metric(server.node.url, "retrycheck_planner_failures_total") == 0


def test_run_that_waits_for_checks_shares_its_planner_with_no_later_run(
    sqlite_deployment, tmp_path
):
    server = LoggedServer(sqlite_deployment, tmp_path / "first").start()
    client = server.client
    client.wait_for_report(
        base_id := client.submit_run(create_large_files(), deadline_seconds=2).id
    )
    server.wait_for_forks()
    load_count = len(server.list_loads())
    for count in range(1, PLANNER_COUNT + 2):
        submit_and_wait_for_checks(client, create_large_files(), base=base_id)
        wait_until(lambda count=count: len(server.list_planners()) > count + 1)
    pids = [pid for pid, _ in server.list_loads()[load_count:]]
    assert len(set(pids)) == PLANNER_COUNT + 1


def test_edits_of_a_second_large_model_go_to_the_planner_that_has_it(sqlite_deployment, tmp_path):
    server = LoggedServer(sqlite_deployment, tmp_path / "first").start()
    sqlite_deployment.start_workers(server.node)
    assert_proven(server.client, server.client.submit_run(create_large_files()).id)
    server.wait_for_forks()
    load_count = len(server.list_loads())
    for _ in range(PLANNER_COUNT):
        files = {f"second/{name}": content for name, content in create_large_files().items()}
        assert_proven(server.client, server.client.submit_run(files).id)
    # The successors of the template load the model too.
    pids = [pid for pid, _ in server.list_loads()[load_count:]]
    assert max(map(pids.count, pids)) >= PLANNER_COUNT


def test_template_takes_the_memos_of_a_planner_that_has_planned_runs(sqlite_deployment, tmp_path):
    prelude = "supply._MIN_PROMOTED_SECONDS, supply._MIN_TEMPLATE_PAUSE_SECONDS = 1e-6, 0\n"
    server = LoggedServer(sqlite_deployment, tmp_path / "first").start(prelude)
    sqlite_deployment.start_workers(server.node)
    client = server.client
    assert_proven(client, base_id := client.submit_run(create_large_files()).id)
    _, (template, *_) = server.wait_for_forks()
    load_count = len(server.list_loads())
    assert_proven(client, client.submit_run(create_large_files(), base=base_id).id)
    (successor, *_) = wait_until(
        lambda: template not in (found := server.list_planners()) and found
    )
    (_, edit_load_count), *later_loads = server.list_loads()[load_count:]
    assert dict(later_loads)[successor.pid] > edit_load_count


def test_model_of_few_large_files_is_loaded_once(sqlite_deployment, tmp_path):
    server = LoggedServer(sqlite_deployment, tmp_path / "first").start()
    sqlite_deployment.start_workers(server.node)
    padding = {"padding.yaml": b"services: {}\n" + b"# A comment.\n" * (MIN_MODEL_BYTES // 10)}
    run_ids = [server.client.submit_run(padding | create_unique_files()).id for _ in range(5)]
    for run_id in run_ids:
        assert_proven(server.client, run_id)
    assert server.count_cold_loads() == 1


def test_fork_does_not_wait_for_the_checks_of_its_source(deployment, server):
    files = create_large_files()
    server.client.submit_run(files, deadline_seconds=600)
    server.client.wait_for_report(server.client.submit_run(files, deadline_seconds=0.01).id)
    source, _ = server.wait_for_forks()
    source.suspend()
    deployment.start_workers(server.node)
    run_ids = [server.client.submit_run(files, deadline_seconds=100 + i).id for i in range(3)]
    assert_proven(server.client, wait_until(lambda: find_ended_run(server.client, run_ids)))
    # The server kills a planner that has been stopped for 2 s.
    with contextlib.suppress(psutil.NoSuchProcess):
        source.kill()
    for run_id in run_ids:
        assert_proven(server.client, run_id)


def test_restarted_server_leaves_runs_to_a_warm_one_until_it_is_warm(deployment, server, tmp_path):
    second = LoggedServer(deployment, tmp_path / "second")
    deployment.start_workers(server.node)
    assert_proven(server.client, server.client.submit_run(create_large_files()).id)
    second.gate_path.touch()
    wait_for_offered_workers(deployment)
    second.start()
    wait_until(second.list_loads)
    deployment.start_workers(second.node)
    assert_proven(second.client, second.client.submit_run(create_large_files()).id)
    assert get_metric(second.node.url, "retrycheck_run_seconds_count") == 0
    second.gate_path.unlink()
    second.wait_for_forks()
    kill_process_tree(server.node.process.pid)
    assert_proven(second.client, second.client.submit_run(create_large_files()).id)
    assert second.count_cold_loads() == 1


def test_cold_server_takes_over_a_large_run_and_loads_its_model_once(deployment, server, tmp_path):
    run_id = submit_and_wait_for_checks(server.client, create_large_files())
    second = LoggedServer(deployment, tmp_path / "second").start()
    kill_process_tree(server.node.process.pid)
    deployment.start_workers(second.node)
    assert_proven(second.client, run_id)
    second.wait_for_forks()
    assert second.count_cold_loads() == 1
