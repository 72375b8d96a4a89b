"""A planner, a renderer or a worker that loops or grows is ended, and other teams get answers."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from retrycheck.client.runs import wait_for_comparison
from tests.service.test_planners import LoggedServer, assert_proven, create_large_files
from tests.support.cluster import is_running, kill_process_tree, wait_until
from tests.support.nodes import create_unique_files, get_causes, submit_and_wait_for_checks

MEMORY_LIMIT_BYTES = 600 * 2**20
# `inject_fault` logs its process and never returns, if its value names a faulty service.
INJECT_FAULT = """
import os

def inject_fault(value):
    text, blocks = repr(value), []
    if "looping" in text or "growing" in text:
        with open({log_path!r}, "a") as log:
            print(os.getpid(), file=log)
        while True:
            sum(range(100_000))
            if "growing" in text and len(blocks) < 1000:
                blocks.append(b"x" * 2**20)

def patch_function(owner, name, select_value):
    function = getattr(owner, name)
    def call_function(*arguments, **keywords):
        inject_fault(select_value(*arguments))
        return function(*arguments, **keywords)
    setattr(owner, name, call_function)
"""
PLANNER_LIMITS = f"""
from retrycheck.service.planner import limits
limits._MIN_MEMORY_BYTES, limits._MEMORY_FRACTION = {MEMORY_LIMIT_BYTES}, 0
"""
PLANNER_FAULTS = {
    "load": """
from retrycheck.model.loader import ModelLoader
patch_function(ModelLoader, "load", lambda _, files, *rest: files)
""",
    "plan": """
from retrycheck.planner.planner import Planner
patch_function(Planner, "iter_planning_steps", lambda _, model, *rest: list(model.services))
""",
    "report": """
from retrycheck.report.build import ReportBuilder
patch_function(ReportBuilder, "render_report", lambda _, loaded, *rest: list(loaded.model.services))
""",
}
RENDERER_FAULT = f"""
from retrycheck.service.renderer import comparisons, pool
pool._MIN_MEMORY_LIMIT_BYTES, pool._MEMORY_FRACTION = {MEMORY_LIMIT_BYTES}, 0
pool._POOLED_CALL_SECONDS = 3
patch_function(comparisons, "render_call", lambda call, *rest: call.request.notices)
"""
WORKER_FAULT = f"""
from retrycheck.checker import local
from retrycheck.cluster.worker import supervisor
supervisor.Supervisor.__init__ = (lambda init: lambda self, settings, *rest, **keywords: init(
    self, __import__("dataclasses").replace(settings, memory_bytes=2**27), *rest, **keywords
))(supervisor.Supervisor.__init__)
supervisor._MEMORY_MARGIN_BYTES = {MEMORY_LIMIT_BYTES}
patch_function(local, "run_check", lambda task, *rest: task.slice.goal)
"""


class FaultLog:
    def __init__(self, directory):
        self._path = directory / "faults"
        self._path.touch()
        self.prelude = INJECT_FAULT.format(log_path=str(self._path))

    def list_pids(self):
        return list(map(int, self._path.read_text().split()))

    def list_running_processes(self):
        processes = []
        for pid in self.list_pids():
            with contextlib.suppress(psutil.NoSuchProcess):
                processes += filter(is_running, [psutil.Process(pid)])
        return processes


@pytest.fixture
def faults(tmp_path):
    return FaultLog(tmp_path)


def start_service(deployment, server_prelude="", worker_prelude=""):
    """Return the server, and clients of two teams."""
    server = deployment.start_server(prelude=server_prelude)
    deployment.start_workers(server, prelude=worker_prelude)
    tokens = (deployment.token, deployment.create_token("bob"))
    return server, *(deployment.create_client(server, token=token) for token in tokens)


@pytest.mark.parametrize(
    ("phase", "cause"), [("plan", "deadline"), ("plan", "cancelled"), ("report", "cancelled")]
)
def test_looping_planner_leaves_the_pool_and_ends_with_its_run(
    sqlite_deployment, faults, phase, cause
):
    _, client, other = start_service(sqlite_deployment, faults.prelude + PLANNER_FAULTS[phase])
    deadline_seconds = 1 if cause == "deadline" else 3600
    run_id = client.submit_run(create_unique_files("looping"), deadline_seconds=deadline_seconds).id
    wait_until(faults.list_pids)
    assert_proven(other, other.submit_run(create_unique_files()).id)
    if cause == "cancelled":
        assert not client.get_status(run_id).has_ended
        client.cancel_run(run_id)
    wait_until(lambda: client.get_status(run_id).has_ended)
    assert get_causes(client.wait_for_report(run_id)) == [cause] * 2
    wait_until(lambda: not faults.list_running_processes())
    assert len(faults.list_pids()) == 1


def test_run_whose_model_never_loads_fails_after_its_deadline(sqlite_deployment, faults):
    _, client, other = start_service(sqlite_deployment, faults.prelude + PLANNER_FAULTS["load"])
    run_id = client.submit_run(create_unique_files("looping"), deadline_seconds=1).id
    wait_until(faults.list_pids)
    assert_proven(other, other.submit_run(create_unique_files()).id)
    wait_until(lambda: client.get_status(run_id).has_ended, 300)
    assert "cannot load the model within its deadline" in client.get_status(run_id).error
    wait_until(lambda: not faults.list_running_processes())


def test_growing_planner_is_killed_and_its_run_gets_a_report(sqlite_deployment, faults):
    prelude = faults.prelude + PLANNER_LIMITS + PLANNER_FAULTS["plan"]
    _, client, other = start_service(sqlite_deployment, prelude)
    run_id = client.submit_run(create_unique_files("growing"), deadline_seconds=3600).id
    wait_until(faults.list_pids)
    assert_proven(other, other.submit_run(create_unique_files()).id)
    wait_until(lambda: client.get_status(run_id).has_ended)
    assert get_causes(report := client.wait_for_report(run_id)) == ["fault"] * 2
    assert "use servers with more memory" in repr(report)
    assert faults.list_running_processes() == []


def test_large_model_that_exhausts_the_machine_is_refused_with_that_cause(
    sqlite_deployment, faults
):
    prelude = faults.prelude + PLANNER_LIMITS + PLANNER_FAULTS["load"]
    prelude += "limits.measure_free_fraction = lambda: 0.01"
    _, client, other = start_service(sqlite_deployment, prelude)
    files = {f"growing_{name}": content for name, content in create_large_files().items()}
    run_id = client.submit_run(files, deadline_seconds=3600).id
    wait_until(lambda: client.get_status(run_id).has_ended, 300)
    assert "use servers with more memory" in client.get_status(run_id).error
    assert_proven(other, other.submit_run(create_unique_files()).id)


def test_run_that_fills_its_planner_while_checks_are_open_is_isolated_at_once(
    sqlite_deployment, faults
):
    prelude = """
import asyncio
from retrycheck.service.planner import session

get_progress = session._get_progress

def grow_after_reply(control):
    if (progress := get_progress(control)).running_count:
        asyncio.get_running_loop().call_later(0.05, inject_fault, "growing")
    return progress

session._get_progress = grow_after_reply
"""
    server = sqlite_deployment.start_server(prelude=faults.prelude + PLANNER_LIMITS + prelude)
    client = sqlite_deployment.create_client(server)
    run_id = client.submit_run(create_unique_files(), deadline_seconds=3600).id
    assert "use servers with more memory" in repr(client.wait_for_report(run_id))
    assert len(set(faults.list_pids())) == 2


def test_looping_planner_ends_with_its_server(sqlite_deployment, faults):
    server, client, _ = start_service(sqlite_deployment, faults.prelude + PLANNER_FAULTS["plan"])
    client.submit_run(create_unique_files("looping"), deadline_seconds=3600)
    (planner,) = wait_until(faults.list_running_processes)
    sqlite_deployment.callback(lambda: is_running(planner) and planner.kill())
    os.kill(server.process.pid, signal.SIGKILL)
    wait_until(lambda: not is_running(planner))


def test_preload_of_another_model_holds_no_large_run_and_is_ended(sqlite_deployment, tmp_path):
    deployment, gate_path = sqlite_deployment, tmp_path / "gate"
    first = LoggedServer(deployment, tmp_path / "first").start()
    slow_files = {f"slow_{name}": content for name, content in create_large_files().items()}
    first.client.wait_for_report(first.client.submit_run(slow_files, deadline_seconds=0.01).id)
    first.node.process.terminate()
    first.node.process.wait()
    second = LoggedServer(deployment, tmp_path / "second").start(f"""
from retrycheck.service.planner import slots
slots._UNRELATED_LOAD_SECONDS, load_files = 1, ModelLoader.load

def load_slowly(self, files, *rest):
    while "slow_model.yaml" in files:
        open({str(gate_path)!r}, "w").write(str(os.getpid()))
    return load_files(self, files, *rest)

ModelLoader.load = load_slowly
""")
    deployment.start_workers(second.node)
    planner = psutil.Process(int(wait_until(lambda: gate_path.exists() and gate_path.read_text())))
    run_id = second.client.submit_run(create_large_files()).id
    wait_until(lambda: second.client.get_status(run_id).has_ended)
    assert_proven(second.client, run_id)
    wait_until(lambda: not is_running(planner))


def test_looping_report_of_a_large_model_holds_no_run_of_its_planner(
    sqlite_deployment, faults, tmp_path
):
    marker = tmp_path / "template"
    prelude = f"""
from retrycheck.service.planner import limits, slots, supply
limits._LARGE_STALL_SECONDS, slots._HOLDING_FACTOR = 3600, 1
supply.PlannerSupply.has_room_for_spare = lambda _: False
create_marker = lambda *_: open({str(marker)!r}, "w").close()
patch_function(supply.PlannerSupply, "_replace_template", create_marker)
"""
    server = sqlite_deployment.start_server(
        prelude=faults.prelude + PLANNER_FAULTS["report"] + prelude
    )
    client, files = sqlite_deployment.create_client(server), create_large_files()
    workers = sqlite_deployment.start_workers(server)
    assert_proven(client, base_id := client.submit_run(files).id)
    wait_until(marker.exists)
    kill_process_tree(workers.pid)
    edit = create_large_files()
    run_id = submit_and_wait_for_checks(client, edit, base=base_id, deadline_seconds=3600)
    looping_files = files | {"looping.yaml": b"services: {looping: {operations: {}}}"}
    client.submit_run(looping_files, base=base_id, deadline_seconds=3600)
    wait_until(faults.list_pids)
    sqlite_deployment.start_workers(server)
    wait_until(lambda: client.get_status(run_id).has_ended)
    assert_proven(client, run_id)


def test_run_does_not_wait_for_a_planner_without_end(sqlite_deployment):
    prelude = """
from retrycheck.service.planner import pool, slots
pool._MIN_WAIT_TIMEOUT_SECONDS, slots.Slot.can_start_call = 1, lambda *_: False
"""
    _, client, _ = start_service(sqlite_deployment, prelude)
    run_id = client.submit_run(create_unique_files(), deadline_seconds=0.1).id
    wait_until(lambda: client.get_status(run_id).has_ended)
    assert get_causes(client.wait_for_report(run_id)) == ["deadline"] * 2


def compare_with_itself(client, run_id, notice):
    members = {"base": run_id, "notices": [notice]}
    return wait_for_comparison(client._transport, run_id, members, lambda _: None)


@pytest.mark.parametrize("fault", ["looping", "growing", "paused"])
def test_faulty_renderer_holds_no_other_comparison(sqlite_deployment, faults, fault):
    prelude = faults.prelude + RENDERER_FAULT
    server, _, other = start_service(sqlite_deployment, prelude)
    client = sqlite_deployment.create_client(server, retry_seconds=0)
    run_id = client.submit_run(create_unique_files()).id
    expected = compare_with_itself(other, run_id, "first").outcome
    (renderer,) = (
        child
        for child in psutil.Process(server.process.pid).children()
        if "retrycheck.service.renderer.process" in child.cmdline()
    )
    with ThreadPoolExecutor() as executor:
        try:
            if fault == "paused":
                renderer.suspend()
            else:
                executor.submit(compare_with_itself, client, run_id, fault)
                wait_until(faults.list_pids)
            assert compare_with_itself(other, run_id, "second").outcome == expected
            if fault == "looping":
                assert is_running(renderer)
                server.process.kill()
            wait_until(lambda: not is_running(renderer))
        finally:
            server.process.kill()


@pytest.mark.parametrize("name", ["looping", "growing"])
def test_worker_with_a_faulty_check_is_ended(sqlite_deployment, faults, name):
    _, client, other = start_service(sqlite_deployment, "", faults.prelude + WORKER_FAULT)
    run_id = client.submit_run(create_unique_files(name), deadline_seconds=3600).id
    wait_until(lambda: len(faults.list_pids()) >= 2)
    # The same submitter has no larger share than the faulty run.
    for each in (client, other):
        assert_proven(each, each.submit_run(create_unique_files()).id)
    if name == "looping":
        client.cancel_run(run_id)
    wait_until(lambda: client.get_status(run_id).has_ended)
    cause = "cancelled" if name == "looping" else "fault"
    assert get_causes(client.wait_for_report(run_id)) == [cause] * 2
    wait_until(lambda: not faults.list_running_processes())
