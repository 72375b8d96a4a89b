"""The faults of the simulator. Messages trigger them, so they reach every phase."""

import math

from tests.support.partitioned.simulated_nodes import SimulatedDisk, WorkerNode

# The scheduler takes this long to notice a silent process.
SILENCE_SECONDS = 0.5
# The link of `FaultInjector.slow_machine_id` carries this many bytes in a second.
SLOW_LINK_RATE = 40_000
# Each kind of message, and the highest occurrence of it that can trigger a fault.
TRIGGERS = {
    "PrepareContext": 1,
    "Inventory": 10,
    "Assignment": 10,
    "resumed assignment": 3,
    "replay": 6,
    "recomputation": 6,
    "RelayBatch": 100,
    "ReceiverBatch": 400,
    "OwnerBatch": 20,
    "StealRequest": 5,
    "stolen states": 3,
    "ReplicateChain": 20,
    "SegmentData": 20,
    "SaveReport": 8,
    "Checkpoint": 6,
    "RemoveOldSegments": 4,
    "FinalReport": 3,
    "records": 1,
    "PathReport": 8,
    "BuildTrace": 1,
}


class FaultInjector:
    def __init__(self, simulation, has_faults):
        self._simulation = simulation
        self._random = source = simulation.random
        self._duplication_probability = source.choice([0, 0, 0.05]) if has_faults else 0
        self._loss_end_time = self._delay_end_time = 0.0
        self._cut_links = {}
        self.slow_machine_id, self._link_time = None, 0.0
        self._old_files = {}
        self.history = []
        faults = [getattr(self, name) for name in dir(self) if name.startswith("inject_")]
        self._pending = {
            (kind, source.randint(1, TRIGGERS[kind])): source.choice(faults)
            for kind in source.choices(list(TRIGGERS), k=source.randint(0, 8) * has_faults)
        }

    def observe_message(self, node, kind):
        simulation = self._simulation
        if kind == "SaveReport":
            self._old_files.setdefault(node.disk, dict(node.disk.files))
        if fault := self._pending.pop((kind, simulation.statistics[kind]), None):
            simulation.schedule(simulation.draw_delay(), lambda: self._strike(fault, node, kind))

    def draw_deliveries(self, sender, recipient, byte_count):
        """Return the delay of each copy of a message between workers."""
        simulation, source = self._simulation, self._random
        if simulation.now < self._cut_links.get((sender, recipient), 0.0):
            return []
        if simulation.now < self._loss_end_time and source.random() < 0.1:
            return []
        delays = [simulation.draw_delay() * (50 if simulation.now < self._delay_end_time else 1)]
        machine_ids = {sender.info.machine_id, recipient.info.machine_id}
        if len(machine_ids) > 1 and self.slow_machine_id in machine_ids:
            self._link_time = max(self._link_time, simulation.now) + byte_count / SLOW_LINK_RATE
            delays[0] += self._link_time - simulation.now
        if source.random() < self._duplication_probability:
            delays.append(source.uniform(0, 0.5))
        return delays

    def _strike(self, fault, node, kind):
        """The victim is usually the worker that sent or is sent the message."""
        workers = list(self._simulation.workers.values())
        if not workers:
            return
        if not isinstance(node, WorkerNode) or not node.is_alive or self._random.random() < 0.3:
            node = self._random.choice(workers)
        self.history.append((fault.__name__, kind, node.info.worker_id))
        self._simulation.statistics[fault.__name__] += 1
        fault(node)

    def _kill_worker(self, node, is_silent=False, may_stay_dead=False):
        simulation = self._simulation
        node.is_alive = False
        del simulation.workers[node.info.peer_address]
        if (grant := simulation.server.grants.get(node.info.worker_id)) is not None:
            simulation.schedule(
                SILENCE_SECONDS * is_silent, lambda: grant.server.lose_worker(grant)
            )
        if not (may_stay_dead and simulation.workers):
            simulation.schedule(
                self._random.uniform(0, 0.6),
                lambda: simulation.start_worker(node.disk, node.info.memory_bytes),
            )

    def inject_kill(self, node):
        self._kill_worker(node, may_stay_dead=self._random.random() < 0.5)

    def start_churn(self, interval_seconds, kill_count=math.inf, loses_disks=False):
        """Kill a random worker after each interval. Each one is restarted."""

        def kill_worker():
            if workers := list(self._simulation.workers.values()):
                victim = self._random.choice(workers)
                self._simulation.statistics["death"] += 1
                (self.inject_empty_disk if loses_disks else self._kill_worker)(victim)
            self.start_churn(interval_seconds, kill_count - 1, loses_disks)

        if kill_count > 0:
            self._simulation.schedule(interval_seconds, kill_worker)

    def inject_churn(self, node):
        source = self._random
        self.start_churn(source.uniform(0.01, 0.3), source.randint(2, 8), source.random() < 0.3)

    def inject_power_loss(self, node):
        is_total = self._random.random() < 0.3
        for other in list(self._simulation.workers.values()):
            if is_total or other.info.machine_id == node.info.machine_id:
                other.disk.lose_power(self._random)
                self._kill_worker(other, is_silent=True)
        if is_total:
            self.inject_server_crash(node)

    def inject_empty_disk(self, node):
        node.disk.files.clear()
        self._kill_worker(node)

    def inject_old_disk(self, node):
        node.disk.files = dict(self._old_files.get(node.disk, {}))
        self._kill_worker(node)

    def inject_corrupt_disk(self, node):
        for name, data in node.disk.files.items():
            if data and self._random.random() < 0.5:
                position = self._random.randrange(len(data))
                flipped = bytes([data[position] ^ 1 << self._random.randrange(8)])
                node.disk.files[name] = data[:position] + flipped + data[position + 1 :]
        if self._random.random() < 0.5:
            self._kill_worker(node)

    def inject_full_disk(self, node):
        is_total = self._random.random() < 0.3
        for other in self._simulation.workers.values():
            other.disk.is_full |= is_total or other is node

    def inject_loss_of_all_copies(self, node):
        names = set(node.disk.files)
        for other in list(self._simulation.workers.values()):
            if other is node or names & other.disk.files.keys():
                self.inject_empty_disk(other)

    def inject_pause(self, node):
        simulation, seconds = self._simulation, self._random.choice([0.2, 1.0, 3.0])
        node.pause()
        simulation.schedule(seconds, node.resume)
        if seconds > SILENCE_SECONDS and (grant := node.grant) is not None:
            simulation.schedule(SILENCE_SECONDS, lambda: grant.server.lose_worker(grant))

    def inject_partition(self, node):
        """Cut links between workers, one way or both. The coordinator still reaches them all."""
        source, workers = self._random, list(self._simulation.workers.values())
        side = [other for other in workers if other is node or source.random() < 0.2]
        end_time = self._simulation.now + source.choice([0.1, 2.0, float("inf")])
        cuts_output, cuts_input = source.choice([(True, False), (False, True), (True, True)])
        for inside in side:
            for outside in (other for other in workers if other not in side):
                if cuts_output:
                    self._cut_links[inside, outside] = end_time
                if cuts_input:
                    self._cut_links[outside, inside] = end_time

    def inject_message_loss(self, node):
        self._loss_end_time = self._simulation.now + self._random.uniform(0, 2)

    def inject_message_delay(self, node):
        self._delay_end_time = self._simulation.now + self._random.uniform(0, 2)

    def inject_server_crash(self, node):
        simulation, server = self._simulation, self._simulation.server
        server.is_alive = False
        simulation.schedule(self._random.uniform(0, 0.5), lambda: simulation.replace_server(server))

    def inject_server_pause(self, node):
        """The old coordinator resumes after another one has taken over."""
        simulation, server = self._simulation, self._simulation.server
        server.pause()
        simulation.schedule(SILENCE_SECONDS, lambda: simulation.replace_server(server))
        simulation.schedule(SILENCE_SECONDS + self._random.uniform(-0.2, 0.3), server.resume)

    def inject_recall(self, node):
        if (grant := node.grant) is not None:
            recall, simulation = grant.server.coordinator.recall_worker, self._simulation
            grant.server.notify(grant, lambda: recall(node.info.worker_id, simulation.now))

    def inject_new_workers(self, node):
        for _ in range(self._random.randint(1, 4)):
            machine_id = f"machine-{self._random.randrange(8)}"
            self._simulation.start_worker(SimulatedDisk(self._simulation, machine_id))
