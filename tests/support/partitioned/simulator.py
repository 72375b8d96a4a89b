"""A deterministic simulation of the partitioned search: one seed is one cluster, grid and faults.

It runs the real coordinator and workers, message encoding included, on a simulated clock, network,
scheduler, store and disks. `python -m tests.support.partitioned.simulator FIRST COUNT` runs seeds.
"""

import argparse
import heapq
import itertools
import logging
import random
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor

import msgspec

from retrycheck.cluster.partitioned import messages
from retrycheck.cluster.partitioned.checkpoints import Checkpoint, decode_checkpoint
from retrycheck.cluster.partitioned.settings import Settings
from retrycheck.cluster.partitioned.store import NO_EPOCH
from tests.support.partitioned import oracle
from tests.support.partitioned.grid_space import Grid, create_grid_task, search_grid
from tests.support.partitioned.simulated_faults import FaultInjector
from tests.support.partitioned.simulated_nodes import ServerNode, SimulatedDisk, WorkerNode

TICK_SECONDS = 0.05
MAX_SECONDS = 300.0
AMPLE_MEMORY_BYTES = 2**24
# A round takes several steps, so a slow worker falls behind.
STEALING_SETTINGS = {"minimum_round_bytes": 512, "chunk_state_count": 4, "direct_worker_limit": 32}


def draw_grid(source, has_masks):
    sizes = tuple(source.randint(2, 6) for _ in range(source.randint(2, 4)))

    def draw_point(probability):
        if source.random() >= probability:
            return None
        return tuple(max(source.randrange(size), source.randrange(size)) for size in sizes)

    violating_point = draw_point(0.35)
    return Grid(
        sizes,
        budget=source.randint(0, 2),
        has_subsumption=source.random() < 0.3,
        violating_point=violating_point,
        limited_point=None if violating_point else draw_point(0.03),
        widening_point=draw_point(0.15),
        has_new_layout=source.random() < 0.5,
        owner_mask=source.choice([2**63 - 1, 2**63 - 1, 0x0303, 0xFF00]),
        has_masks=has_masks,
    )


def draw_settings(source):
    return Settings(
        partitions_per_worker=source.choice([1, 2, 4]),
        direct_worker_limit=source.choice([1, 3, 32]),
        beam_width=64,
        backlog_state_count=0,
        skewed_state_count=100,
        mask_values_per_partition=1,
        batch_bytes=1,
        minimum_round_bytes=source.choice([256, 512, 4096]),
        round_window=source.choice([1, 2, 4, 6]),
        chunk_state_count=source.choice([4, 16, 64]),
        segment_bytes=source.choice([256, 2**20]),
        tick_seconds=TICK_SECONDS,
        checkpoint_interval_seconds=source.choice([0.0, 0.1]),
        peer_timeout_ticks=10,
        stall_timeout_seconds=1.5,
        suspension_seconds=1.0,
        slow_machine_seconds=source.choice([0.2, MAX_SECONDS]),
        slow_suspension_seconds=2.0,
        restore_state_count=source.choice([1, 10**6]),
        recovery_timeout_seconds=1.0,
        memory_timeout_seconds=MAX_SECONDS,
        renewal_seconds=0.2,
        churn_round_divisor=2,
        churn_seconds=0.4,
    )


class Simulation:
    """`statistics` counts the faults and the kinds of message that occurred.

    With `machine_count`, the workers are spread evenly, equally fast and granted at once.
    """

    def __init__(
        self, seed, grid=None, memory_sizes=None, has_faults=True, machine_count=None, **settings
    ):
        self.random = source = random.Random(seed)
        self.now = 0.0
        self._events, self._sequence = [], itertools.count()
        self.grid = grid or draw_grid(source, has_masks=seed % 5 < 2)
        self.settings = msgspec.structs.replace(
            draw_settings(source), **{"two_hop_row_limit": 32 * (seed % 2 == 0)} | settings
        )
        self.busy_worker_count = 0
        self._grant_probability = 1.0 if machine_count else 0.8
        self.step_factors = [1] if machine_count else [1, 1, 1, 2, 8]
        self.opening = messages.OpenSearch(b"key", create_grid_task(self.grid), self.settings)
        self.statistics = Counter()
        self.written_files, self.synced_copies = {}, defaultdict(set)
        self._verified_heads = set()
        self.stored_epoch, self.stored_checkpoint = NO_EPOCH, Checkpoint()
        self.records, self._committed_results = None, []
        self.workers, self._worker_numbers = {}, itertools.count()
        self.faults = FaultInjector(self, has_faults)

        drawn_count = source.randint(1, 6)
        sizes = memory_sizes or [AMPLE_MEMORY_BYTES] * source.randint(1, 7)
        for index, memory_bytes in enumerate(sizes):
            machine = index % machine_count if machine_count else source.randrange(drawn_count)
            self.start_worker(SimulatedDisk(self, f"machine-{machine}"), memory_bytes)
        self.start_server()
        self._grant_workers()

    def run(self):
        """Return the records that a coordinator delivered."""
        self.run_until(lambda: self.records is not None)
        return self.records

    def run_until(self, condition):
        while not condition():
            self.now, _, callback = heapq.heappop(self._events)
            assert self.now < MAX_SECONDS, "the search does not end"
            callback()

    def list_committed_segments(self):
        heads = [partition.head for partition in self.stored_checkpoint.partitions]
        return [name for head in heads for name in oracle.list_chain(head, self.written_files)]

    def schedule(self, delay_seconds, callback):
        heapq.heappush(self._events, (self.now + delay_seconds, next(self._sequence), callback))

    def draw_delay(self):
        scale = 0.1 if self.random.random() < 0.01 else 0.002
        return self.random.expovariate(1 / scale)

    def start_worker(self, disk, memory_bytes=AMPLE_MEMORY_BYTES):
        node = WorkerNode(self, f"worker-{next(self._worker_numbers)}", disk, memory_bytes)
        self.workers[node.info.peer_address] = node

    def start_server(self):
        checkpoint = Checkpoint() if self.stored_checkpoint.result else self.stored_checkpoint
        self.server = ServerNode(self, self.stored_epoch, checkpoint)

    def end_coordinator(self, server):
        if server.coordinator.result:
            assert server.coordinator.result in self._committed_results, "uncommitted records"
            self.records = server.coordinator.result.records
        elif server is self.server:
            self.statistics["fenced coordinator"] += 1
            self.replace_server(server)

    def replace_server(self, server):
        """The workers give up on `server`, and another one resumes the search."""
        if server is self.server:
            for grant in server.grants.values():
                grant.node.schedule(self.draw_delay(), grant.end_on_worker)
                server.lose_worker(grant)
            self.start_server()

    def observe_message(self, node, body):
        kind = type(body).__name__
        if isinstance(body, messages.Assignment) and body.unpack_topology().owner_mask:
            self.statistics["owner mask"] += 1
        if isinstance(body, messages.ReceiverBatch) and body.stolen_states:
            kind = "stolen states"
        elif isinstance(body, messages.Assignment) and body.replay_targets:
            is_empty = any(not (each.is_kept or each.source) for each in body.partitions)
            kind = "recomputation" if is_empty else "replay"
        elif isinstance(body, messages.Assignment) and body.round_number:
            kind = "resumed assignment"
        elif isinstance(body, messages.Failure):
            kind = f"{body.cause} failure"
        elif isinstance(body, Checkpoint) and body.result:
            kind = "records"
        self.statistics[kind] += 1
        self.faults.observe_message(node, kind)

    def send_peer_frame(self, grant, address, frame):
        def receive_frame():
            if (target := recipient.grant) is not None:
                message = messages.PEER_DECODER.decode(frame)
                target.run_worker(lambda: target.worker.handle_peer_message(message))

        def report_failure():
            grant.run_worker(lambda: grant.worker.handle_peer_failure(address))

        recipient = self.workers.get(address)
        if recipient is None:
            if self.random.random() < 0.5:
                grant.node.schedule(self.draw_delay(), report_failure)
            return
        for delay_seconds in self.faults.draw_deliveries(grant.node, recipient, len(frame)):
            recipient.schedule(delay_seconds, receive_frame)

    def write_row(self, expected_epoch, epoch, data):
        if expected_epoch != self.stored_epoch:
            return False
        self.stored_epoch = epoch
        if data is not None:
            self.stored_checkpoint = checkpoint = decode_checkpoint(data)
            self._committed_results.append(checkpoint.result)
            if checkpoint.partitions:
                assert self._verified_heads >= {each.head for each in checkpoint.partitions}
                oracle.verify_checkpoint(self.grid, checkpoint, self.written_files)
        return True

    def verify_durability(self, logs, workers):
        """Each segment was synced on two disks, and on two machines if the epoch has two."""
        machine_count = len({worker.machine_id for worker in workers})
        for log in logs:
            for name in oracle.list_chain(log.head, self.written_files):
                disks = self.synced_copies[name]
                assert len(disks) >= min(2, len(workers)), f"{len(disks)} synced copies"
                assert len({disk.machine_id for disk in disks}) >= min(2, machine_count)
            self._verified_heads.add(log.head)

    def _grant_workers(self):
        for node in self.workers.values():
            is_free = node.grant is None and node.info.worker_id not in self.server.grants
            if (
                is_free
                and node.paused_events is None
                and self.random.random() < self._grant_probability
            ):
                self.server.add_worker(node)
        self.schedule(TICK_SECONDS, self._grant_workers)


def run_seed(seed):
    """Check one seed, and return its statistics."""
    simulation = Simulation(seed)
    try:
        oracle.verify_records(simulation.grid, simulation.run())
    except Exception as error:
        error.add_note(f"seed {seed}, {simulation.grid}, faults {simulation.faults.history}")
        raise
    return simulation.statistics


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("seed_count", type=int)
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args()
    logging.basicConfig(level=logging.INFO if arguments.seed_count == 1 else logging.ERROR)
    search_grid(Grid((2, 2)))  # Loads the kernel before the processes fork.
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    with ProcessPoolExecutor(arguments.jobs) as executor:
        statistics = sum(executor.map(run_seed, seeds, chunksize=10), Counter())
    print(f"{len(seeds)} seeds passed:", dict(sorted(statistics.items())))


if __name__ == "__main__":
    main()
