"""Replaces a paused leader, resumes it, and then restarts all nodes, two with the earlier list.

PYTHONPATH=. python journal/store-node-replacement.py
"""

import contextlib
import itertools
import signal
import time

from retrycheck.service.replicated.local import reserve_members
from tests.store.test_replacement import start_successor
from tests.support.replicated_store import (
    INDEXES,
    ReplicatedStore,
    Writer,
    signal_process_tree,
    wait_for_other_leader,
)

with ReplicatedStore() as store, contextlib.ExitStack() as resources, Writer(store.url) as writer:
    index = store.wait_until_caught_up()
    old_members, old_option = store.members, store.get_nodes_option()
    old_pid, successor = store.processes[index].pid, reserve_members(resources)[index]
    store.pause(index)
    wait_for_other_leader(store, index)
    writer.wait_for_commits()
    first_index, start_time = len(writer.commit_times), time.monotonic()
    start_successor(store, successor, resources)
    options = (old_option, f"--index={index}", f"--address={successor.get_address()}")
    result = store.run_action("replace", *options)
    assert result.returncode == 0, result.stderr
    gap = max(b - a for a, b in itertools.pairwise(sorted(writer.commit_times[first_index:])))
    print(f"replaced in {time.monotonic() - start_time:.1f} s, with {gap:.2f} s without a commit")
    signal_process_tree(old_pid, signal.SIGCONT)
    writer.wait_for_commits(500)

    store.kill(*INDEXES)
    store.start(index)
    new_members, store.members = store.members, old_members
    store.start(*set(INDEXES) - {index})
    store.members = new_members
    store.wait_until_caught_up()
    writer.wait_for_commits()
    print(f"{len(writer.confirmed)} confirmed writes, {len(writer.find_lost_numbers())} lost")
    print((store.path / f"node{index}.log").read_text().split("waiting: ")[-1].splitlines()[0])
