"""Stops a worker process in a chosen phase of a search, and cuts its links on request.

These wrappers exist only in the processes of tests. The first process to reach the phase writes its
index to the file `victim` and stops itself, so the fault that follows hits exactly that phase.
"""

import asyncio
import contextlib
import functools
import os
import signal
import time

from retrycheck.cluster import transport
from retrycheck.cluster.partitioned import (
    assigned,
    disk,
    exchange,
    peers,
    persistence,
    rounds,
    stealing,
)
from retrycheck.cluster.partitioned.predecessors import PredecessorScan
from tests.support.partitioned.grid_space import POINT, GridSpace, pack_point

# A trigger is armed after this many checkpoints, so that recovery has one to resume.
ARMING_CHECKPOINT_COUNT = 2
# The delay of an expansion until then, and afterwards on the worker that others steal from.
PACING_SECONDS, SLOW_WORKER_SECONDS = 0.05, 0.003
SLOW_WORKER_INDEX = 1
# This phase stops no worker. It slows the search down until the file `injected` exists.
PACED = "paced"


def claim_victim(directory, worker_index):
    """Return whether this call is the first one."""
    candidate = directory / f"candidate-{os.getpid()}"
    candidate.write_text(str(worker_index))
    with contextlib.suppress(FileExistsError):
        os.link(candidate, directory / "victim")
        return True
    return False


def call_before(owner, name, hook):
    method = getattr(owner, name)

    @functools.wraps(method)
    def wrapper(*arguments):
        hook(*arguments)
        return method(*arguments)

    setattr(owner, name, wrapper)


def install_trigger(directory, worker_index, phase):
    checkpoint_count = 0

    def count_checkpoint(*_):
        nonlocal checkpoint_count
        checkpoint_count += 1

    def is_armed():
        return checkpoint_count > ARMING_CHECKPOINT_COUNT

    def stop_if(condition):
        def hook(*arguments):
            is_due = is_armed() and not (directory / "victim").exists() and condition(*arguments)
            if is_due and claim_victim(directory, worker_index):
                os.kill(os.getpid(), signal.SIGSTOP)

        return hook

    def delay_expansion(*_):
        if phase == PACED:
            time.sleep(0 if (directory / "injected").exists() else PACING_SECONDS)
        elif (phase == "checkpoint_commit" or not is_armed()) and not (
            directory / "victim"
        ).exists():
            time.sleep(PACING_SECONDS)
        elif phase == "steal" and worker_index == SLOW_WORKER_INDEX:
            time.sleep(SLOW_WORKER_SECONDS)

    def holds_predecessor(space, states, *_):
        return (states[:, POINT] == pack_point(space.grid.violating_point)).any()

    call_before(persistence.LogWriter, "save_partitions", count_checkpoint)
    call_before(rounds.RoundSearch, "_expand_chunk", delay_expansion)
    triggers = {
        "expansion": (rounds.RoundSearch, "_expand_chunk", lambda *_: True),
        "exchange": (
            exchange.Exchange,
            "_send_batch",
            lambda self, recipient, message: recipient > 1 and message.batch.states.nbytes > 0,
        ),
        "steal": (
            stealing.WorkStealing,
            "pop_stolen_states",
            lambda self, round_number: round_number in self._stolen_states,
        ),
        "checkpoint_write": (disk.SearchDirectory, "sync_files", lambda *_: True),
        "last_round": (assigned.AssignedWork, "handle_termination", lambda *_: True),
        "violation_predecessor": (GridSpace, "expand_states", holds_predecessor),
        "trace_rebuilding": (PredecessorScan, "run_step", lambda self: self._request.position > 3),
    }
    if phase in triggers:  # The server triggers `checkpoint_commit`.
        owner, name, condition = triggers[phase]
        call_before(owner, name, stop_if(condition))


def install_link_cuts(directory, worker_index):
    """Drop the frames that the files `cut-DIRECTION-INDEX` name, without closing connections."""

    def is_cut(direction):
        return (directory / f"cut-{direction}-{worker_index}").exists()

    def skip_if_cut(owner, name, direction):
        method = getattr(owner, name)
        setattr(owner, name, lambda *arguments: None if is_cut(direction) else method(*arguments))

    read_bytes = transport.Connection._read_bytes

    async def read_unless_cut(connection, count):
        data = await read_bytes(connection, count)
        if is_cut("input"):
            await asyncio.Event().wait()
        return data

    transport.Connection._read_bytes = read_unless_cut
    skip_if_cut(transport.Connection, "send_frame", "output")
    skip_if_cut(peers.PeerConnections, "send_frame", "peer-output")
