"""`store replace` under load, with a fault in the middle. Every link passes a proxy."""

import asyncio
import contextlib
import copy
import os
import subprocess
import time

from faults import Replicated

from retrycheck.service.replicated.identity import STORE_SECRET_VARIABLE, build_store_url
from retrycheck.service.replicated.local import reserve_members
from tests.support.cluster import COMMAND, kill_process_tree, wait_until
from tests.support.replicated_store import INDEXES
from tests.support.store_network import SERVERS, ProxiedStore

SUCCESSOR_COUNT = 8
COMMAND_TIMEOUT_SECONDS = 150


class MovingStore(ProxiedStore):
    """A successor has the network namespace of its index, so a cut affects both nodes."""

    def __init__(self, is_started):
        super().__init__()
        self._is_started = is_started

    def heal_links(self):
        self._cut_links.clear()

    def set_up_network(self, resources):
        self._lists = [self.members, *(reserve_members(resources) for _ in range(SUCCESSOR_COUNT))]
        self.successors = [[members[index] for members in self._lists[1:]] for index in INDEXES]
        super().set_up_network(resources)

    async def _serve_proxies(self, stop_event):
        views = [copy.copy(self) for _ in self._lists]
        for view, members in zip(views, self._lists, strict=True):
            view.members = members
        await asyncio.gather(*(ProxiedStore._serve_proxies(view, stop_event) for view in views))


class Replacements(Replicated):
    store_class = MovingStore

    def inject_replace_standby(self):
        self._replace_node(lambda *_: None)

    def inject_replace_leader(self):
        self._replace_node(lambda *_: None, is_leader=True)

    def inject_replace_and_kill_command(self):
        self._replace_node(lambda *_: self._command.kill())

    def inject_replace_and_kill_leader(self):
        self._replace_node(lambda leader, *_: self._restart_nodes(leader))

    def inject_replace_leader_and_kill_other(self):
        self._replace_node(lambda _, third, __: self._restart_nodes(third), is_leader=True)

    def inject_replace_and_kill_third(self):
        self._replace_node(lambda _, third, __: self._restart_nodes(third))

    def inject_replace_and_kill_successor(self):
        self._replace_node(lambda _, __, index: self._restart_nodes(index))

    def inject_replace_and_kill_all(self):
        self._replace_node(lambda *_: self._restart_nodes(*INDEXES))

    def inject_replace_and_cut_leader(self):
        self._replace_node(lambda leader, *others: self._cut_links(leader, SERVERS, *others))

    def inject_replace_and_cut_third(self):
        self._replace_node(lambda leader, third, _: self._cut_links(third, leader))

    def inject_replace_and_cut_successor(self):
        self._replace_node(lambda leader, third, index: self._cut_links(index, leader, third))

    def _restart_nodes(self, *indexes):
        """Each start script has the list from before the replacement, except the successor's."""
        self.store.kill(*indexes)
        time.sleep(self.rng.uniform(0, 8))
        members = self.store.members
        for index in indexes:
            is_successor = members[index] != self._previous_members[index]
            self.store.members = members if is_successor else self._previous_members
            self.store.start(index)
        self.store.members = members

    def _cut_links(self, index, *ends):
        for end in ends:
            self.store.cut_link(index, end)
        time.sleep(self.rng.uniform(5, 12))
        self.store.heal_links()

    def _replace_node(self, inject_fault, is_leader=False):
        """The old node keeps running. The operator repeats the command until it succeeds."""
        store, leader = self.store, self.store.wait_until_caught_up()
        standby, third = self.rng.sample([index for index in INDEXES if index != leader], 2)
        index = leader if is_leader else standby
        successor, old_process = store.successors[index].pop(), store.processes[index]
        self.callback(lambda: old_process.poll() is None and kill_process_tree(old_process.pid))
        options = [store.get_nodes_option(), f"--index={index}"]
        options.append(f"--address={successor.get_address()}")
        self._previous_members = store.members
        store.members = tuple(successor if m.index == index else m for m in store.members)
        store.directory_names[index] = f"node{index}-{successor.first_port}"
        store.start(index)
        self._start_command(options)
        message = f"is now at {successor.get_address()}"
        logs = [store.get_path(each).with_suffix(".log") for each in INDEXES if each != index]
        if self.rng.random() < 0.7:
            with contextlib.suppress(AssertionError, TimeoutError):
                wait_until(lambda: any(message in path.read_text() for path in logs), 60)
        time.sleep(self.rng.choice([0, 0, self.rng.uniform(0, 4)]))
        inject_fault(leader, third, index)
        end_time = time.time() + COMMAND_TIMEOUT_SECONDS
        while self._command.wait(max(0, end_time - time.time())) != 0:
            self._start_command(options)
        store.wait_until_caught_up()
        old_process.terminate()
        old_process.wait(60)
        # `admin` and later servers get the new URL. The running servers follow by themselves.
        store.url = self.deployment.store_url = build_store_url(store.members, store.secret)
        self.deployment._environment["RETRYCHECK_STORE"] = store.url

    def _start_command(self, options):
        environment = os.environ | {STORE_SECRET_VARIABLE: self.store.secret}
        self._command = subprocess.Popen([*COMMAND, "store", "replace", *options], env=environment)
        self.callback(self._command.kill)
