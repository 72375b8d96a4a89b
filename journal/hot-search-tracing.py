"""Runs a `retrycheck` command, and traces where its partitioned searches spend their time.

    TRACE_DIRECTORY=traces python journal/hot-search-tracing.py worker --server ...
    TRACE_DIRECTORY=traces python journal/hot-search-tracing.py server --store ...

Each process appends JSON lines to a file of its own. hot-search-table.py reads them.
"""

import functools
import json
import logging
import os
import selectors
import sys
import threading
import time
from collections import Counter
from pathlib import Path

from msgspec.structs import replace

from retrycheck.cli.main import main
from retrycheck.cluster.partitioned import (
    assigned,
    coordinator,
    driver,
    host,
    partitions,
    persistence,
    replay,
    rounds,
    worker,
)

seconds, nested_seconds, current = Counter(), [0.0], {}


@functools.cache
def open_trace(pid):
    name = f"{os.environ['TRACE_DIRECTORY']}/{sys.argv[1]}-{pid}.jsonl"
    return open(name, "a", buffering=1)


def write_event(kind, **values):
    event = {"time": round(time.time(), 3), "kind": kind, **values}
    print(json.dumps(event, separators=(",", ":")), file=open_trace(os.getpid()))


def measure_method(owner, name, category):
    """Add the elapsed time of a method, without that of nested ones, to `category`."""
    original = getattr(owner, name)

    def run_method(*arguments):
        if threading.current_thread() is not threading.main_thread():
            return original(*arguments)
        key, start_time = category() if callable(category) else category, time.perf_counter()
        nested_seconds.append(0.0)
        try:
            return original(*arguments)
        finally:
            elapsed = time.perf_counter() - start_time
            seconds[key] += elapsed - nested_seconds.pop()
            nested_seconds[-1] += elapsed

    setattr(owner, name, run_method)


def observe_method(owner, name, observe):
    original = getattr(owner, name)

    def run_method(*arguments, **options):
        result = original(*arguments, **options)
        observe(*arguments)
        return result

    setattr(owner, name, run_method)


def get_search():
    work = current["worker"]._epoch.work if current else None
    return work and work._search


def get_wait_reason():
    if not current:
        return "wait_lease"
    if not (search := get_search()):
        return "wait_assignment"
    if not current["worker"]._epoch.work._is_searching:
        return "wait_end"
    if not search.has_started():
        return "wait_first_round"
    return "wait_rounds" if len(search.frontier) else "wait_frontier"


def write_sample(self):
    current["worker"], search = self, get_search()
    with open("/proc/thread-self/schedstat") as file:
        queue_seconds = int(file.read().split()[1]) / 1e9
    partitions = search._partitions if search else ()
    totals = seconds | Counter(
        main_cpu=time.thread_time(), all_cpu=time.process_time(), run_queue=queue_seconds
    )
    write_event(
        "sample",
        search=self._search_key.hex()[:4],
        epoch=self._epoch.epoch,
        partitions=len(partitions),
        states=sum(len(each.states) for each in partitions),
        frontier=len(search.frontier) if search else 0,
        round=search.completed_round if search else 0,
        ms={key: round(1000 * value) for key, value in totals.items()},
    )


def write_command(self, command):
    current["worker"] = self
    write_event(type(command.body).__name__, epoch=command.epoch)


def write_first_round(search, _):
    if search.completed_round == search._first_round:
        write_event("first_round", epoch=current["worker"]._epoch.epoch)


def write_progress(self, now):
    state_count, frontier_count = self.get_progress()
    write_event(
        "progress",
        search=self._opening.search_key.hex()[:4],
        phase=self.phase.name,
        epoch=self._commits.epoch,
        states=state_count,
        frontier=frontier_count,
        workers=len(self._running.plan.workers) if self._running else 0,
        cut=self._running.get_cut().round_number if self._running else 0,
        targets=len(self._ledger.replay_targets),
        saved=self._commits.checkpoint.state_count,
        cpu=round(time.thread_time(), 2),
    )


def run_search(store, settings, task, lease, original=driver.run_search):
    """Take the settings that differ from the defaults from `settings.json`, if that exists."""
    path = Path(os.environ["TRACE_DIRECTORY"], "settings.json")
    changes = json.loads(path.read_text()) if path.exists() else {}
    return original(store, replace(settings, **changes), task, lease)


class TraceHandler(logging.Handler):
    def emit(self, record):
        write_event("log", text=record.getMessage())


if sys.argv[1] == "worker":
    measure_method(selectors.EpollSelector, "select", get_wait_reason)
    measure_method(rounds.RoundSearch, "_insert_successors", "insert")
    measure_method(partitions.Partition, "insert_round", "insert")
    measure_method(rounds.RoundSearch, "_fill_round", "expand")
    measure_method(rounds.RoundSearch, "_send_round", "route")
    measure_method(replay.Replay, "expand_chunk", "replay")
    measure_method(worker.Worker, "handle_peer_message", "route")
    measure_method(worker.Worker, "handle_command", "epoch")
    measure_method(worker.Worker, "run_step", "other_steps")
    measure_method(host._Grant, "send_peer_message", "send")
    observe_method(worker.Worker, "handle_tick", write_sample)
    observe_method(worker.Worker, "handle_command", write_command)
    observe_method(worker.Worker, "close_search", lambda *_: current.clear())
    observe_method(rounds.RoundSearch, "_complete_round", write_first_round)
    observe_method(persistence.PartitionLoader, "start_loading", lambda _: write_event("load"))
    observe_method(
        assigned.AssignedWork,
        "_add_partition",
        lambda _, partition: partition.deferred_byte_count and write_event("loaded"),
    )
    observe_method(
        assigned.AssignedWork, "handle_termination", lambda *_: write_event("termination")
    )
else:
    driver.run_search = run_search
    observe_method(coordinator.Coordinator, "handle_tick", write_progress)
    observe_method(coordinator.Coordinator, "_run_plan", lambda *_: write_event("assigned"))
    observe_method(coordinator.Coordinator, "_commit_result", lambda *_: write_event("result"))
    logger = logging.getLogger(driver.__package__)
    logger.setLevel(logging.DEBUG)
    logger.addHandler(TraceHandler())
sys.exit(main())
