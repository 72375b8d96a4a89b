"""A checker whose tasks carry a script, to give the scheduler exact durations and failures.

Run as a module, it is a worker node with the real supervisor, processes and sockets.
"""

import json
import os
import signal
import sys
import threading
import time
from pathlib import Path

from msgspec.structs import replace

from retrycheck.checker.tasks import PendingSearch
from retrycheck.cluster.credentials import load_credentials
from retrycheck.cluster.interfaces import WorkerGranted, WorkerMessage, WorkerRecalled
from retrycheck.cluster.worker.program import WorkerProgram, WorkerSettings
from retrycheck.cluster.worker.supervisor import Supervisor
from retrycheck.model.declarations import Message, Operation
from retrycheck.schema.goals import Goal
from retrycheck.schema.requirements import Bounds
from retrycheck.schema.traces import Scenario, Trace
from retrycheck.schema.values import compute_digest
from retrycheck.slices.engines import TaskResult, create_task_result
from retrycheck.slices.results import CheckTask, LocalResult
from retrycheck.slices.searches import ExplorationSummary, ScenarioSearch, SearchLimits, SearchTask
from retrycheck.slices.slices import Slice

_OPERATION = Operation("service.operation", None, Message({}, ()), ())


def create_task(name, **script):
    """Return a task key and a task.

    `seconds` and `failure` apply to the check. With `list_count` it suspends on a search of
    `engine`, in which `lists` maps an index, or "*", to the `seconds`, `failure`, `violates` and
    `subtask_count` of that list's task. A subtask has the key `<index>.<position>`. `marker` names
    a file to which the process identifier is appended at the start. The item then waits until the
    file that `gate` names exists.
    """
    goal = Goal(json.dumps(script | {"name": name}), "idempotency", ())
    task = CheckTask(Slice(goal, _OPERATION, (), {}, {}, {}, {}, {}, (), Bounds(), ()), True, True)
    return compute_digest(task), task


def create_result(task, script):
    violation = Trace(Scenario((), {}), ()) if script.get("violates") else None
    cubes = [b"cube"] * script.get("subtask_count", 0)
    return create_task_result(task, ExplorationSummary(violation), cubes, 10, task.list_index)


def read_script(slice_):
    return json.loads(slice_.goal.operation)


def get_task_script(slice_, task):
    lists = read_script(slice_).get("lists", {})
    name = ".".join(map(str, (task.list_index, *task.path)))
    return lists.get(name, {} if task.path else lists.get("*", {}))


def _start_script(script):
    if "marker" in script:
        with open(script["marker"], "a") as marker:
            print(os.getpid(), file=marker)
    while "gate" in script and not os.path.exists(script["gate"]):
        time.sleep(0.01)
    match script.get("failure"):
        case "kill":
            os.kill(os.getpid(), signal.SIGKILL)
        case "raise":
            raise ZeroDivisionError("scripted failure")
        case "hang":
            threading.Event().wait()


def run_check(task, completed_searches, _budget):
    script = read_script(task.slice)
    _start_script(script)
    time.sleep(script.get("seconds", 0))
    if "list_count" not in script:
        return LocalResult("proven", "rule", script["name"])
    limits = SearchLimits(**script.get("limits", {}))
    search = ScenarioSearch(task.slice, "may", True, script.get("engine", "kernel"), limits)
    key = compute_digest(search)
    if key not in completed_searches:
        tasks = list(map(SearchTask, range(script["list_count"])))
        return PendingSearch(key, search, ScriptedEngine(search), [], tasks, {}, 0.0)
    return LocalResult("proven", "search", script["name"], scenario_search=completed_searches[key])


class ScriptedEngine:
    def __init__(self, scenario_search):
        self._slice = scenario_search.slice
        self.list_count = read_script(self._slice)["list_count"]
        self.running_state_count = 0

    def search_task(self, task, budget, stop_event):
        script = get_task_script(self._slice, task)
        self.running_state_count = script.get("running_state_count", 0)
        _start_script(script)
        seconds = script.get("seconds", 0)
        if stop_event.wait(min(seconds, budget.seconds)) or seconds > max(budget.seconds, 0):
            return None
        return create_result(task, script)


class EchoHost:
    """Answers each control message with the message and the process identifier."""

    def __init__(self, _environment):
        pass

    async def serve_lease(self, channel):
        while True:
            channel.send_message(await channel.receive_message() + b" %d" % os.getpid())


async def search_with_echo(task, lease):
    """A partitioned search that ends when each worker that it may hold has answered."""
    lease.request_workers(lease.get_worker_limit())
    answered_ids = set()
    while len(answered_ids) < lease.get_worker_limit():
        match await lease.receive_event():
            case WorkerGranted(worker):
                lease.send_message(worker.worker_id, b"echo")
            case WorkerMessage(worker_id):
                answered_ids.add(worker_id)
            case WorkerRecalled(worker_id):
                lease.release_worker(worker_id)
    count = len(answered_ids)
    (record,) = create_task_result(task.search_task, ExplorationSummary(), state_count=1).records
    return TaskResult(
        tuple(replace(record, partition_index=i, partition_count=count) for i in range(count))
    )


def main(addresses, process_count, directory, overrun_seconds):
    settings = WorkerSettings(
        server_addresses=tuple(addresses.split(",")),
        credentials=load_credentials(None),
        data_directory=Path(directory),
        memory_bytes=2**28,
        machine_id="test",
        peer_host="127.0.0.1",
        overrun_seconds=float(overrun_seconds),
    )
    program = WorkerProgram(run_check, ScriptedEngine, EchoHost)
    pid_file = Path(directory, "pids.json")
    Supervisor(settings, program, int(process_count), pid_file, os.getppid()).supervise_processes()


if __name__ == "__main__":
    main(*sys.argv[1:])
