"""The disks, worker processes and servers of the simulator, around the real state machines."""

import errno

from retrycheck.cluster.interfaces import WorkerInfo
from retrycheck.cluster.partitioned import messages
from retrycheck.cluster.partitioned.checkpoints import encode_checkpoint
from retrycheck.cluster.partitioned.coordinator import Coordinator, Phase
from retrycheck.cluster.partitioned.worker import Worker
from tests.support.partitioned.grid_space import lower_grid_search

STEP_SECONDS = 0.001


class SimulatedDisk:
    """`files` is what a reader sees, and `synced_names` is what survives a power loss."""

    def __init__(self, simulation, machine_id):
        self._simulation = simulation
        self.machine_id = machine_id
        self.files = {}
        self.synced_names = set()
        self.is_full = False
        self.extra_job_seconds = 0.0

    def list_files(self):
        return list(self.files)

    def read_file(self, name):
        if name not in self.files:
            raise FileNotFoundError(name)
        return self.files[name]

    def write_file(self, name, data):
        if self.is_full:
            raise OSError(errno.ENOSPC, "No space left on device")
        self.files[name] = self._simulation.written_files[name] = data
        self.synced_names.discard(name)

    def sync_files(self, names):
        self.synced_names.update(names)
        for name in names:
            self._simulation.synced_copies[name].add(self)

    def remove_file(self, name):
        self.files.pop(name, None)

    def remove_directory(self):
        self.files.clear()

    def lose_power(self, random):
        for name in [name for name in self.files if name not in self.synced_names]:
            self.files[name] = self.files[name][: random.randrange(len(self.files[name]) + 1)]


class Node:
    """A process. Its events wait while it is paused, and vanish when it is dead."""

    def __init__(self, simulation):
        self.simulation = simulation
        self.is_alive = True
        self.paused_events = None

    def schedule(self, delay_seconds, callback):
        self.simulation.schedule(delay_seconds, lambda: self.run_event(callback))

    def run_event(self, callback):
        if self.paused_events is not None:
            self.paused_events.append(callback)
        elif self.is_alive:
            callback()

    def pause(self):
        if self.paused_events is None:
            self.paused_events = []

    def resume(self):
        events, self.paused_events = self.paused_events or [], None
        for callback in events:
            self.run_event(callback)


class WorkerNode(Node):
    def __init__(self, simulation, name, disk, memory_bytes):
        super().__init__(simulation)
        self.info = WorkerInfo(name, disk.machine_id, f"address-of-{name}", memory_bytes)
        self.disk = disk
        self.grant = None
        self.step_seconds = STEP_SECONDS * simulation.random.choice(simulation.step_factors)
        self.background_time = 0.0


class Grant:
    """One worker that is lent to one server, their ordered channel, and the `WorkerPort`."""

    def __init__(self, server, node):
        self.simulation = server.simulation
        self.server, self.node = server, node
        self.worker = None
        self.is_open = True
        self._is_stepping = False
        self._arrival_times = {server: 0.0, node: 0.0}

    def deliver_in_order(self, recipient, callback):
        now = self.simulation.now
        arrival_time = max(self._arrival_times[recipient], now + self.simulation.draw_delay())
        self._arrival_times[recipient] = arrival_time + 1e-9
        recipient.schedule(arrival_time - now, callback)

    def run_worker(self, callback):
        """Call the state machine, if the grant lasts, and let it take steps afterwards."""
        if self.node.grant is self and self.worker is not None:
            callback()
            if not self._is_stepping:
                self._is_stepping = True
                self.node.schedule(self.node.step_seconds, self._run_step)

    def receive_command(self, payload):
        command = messages.COMMAND_DECODER.decode(payload)
        if self.worker is None and self.node.grant is self:
            self.worker = Worker(self, self.node.info, command.body, lower_grid_search)
            self._run_tick()
        else:
            self.run_worker(lambda: self.worker.handle_command(command))

    def end_on_worker(self):
        if self.node.grant is self:
            self.node.grant = None
            if self.worker is not None:
                self.worker.close_search(should_remove_segments=False)

    def _run_step(self):
        if self.node.grant is self and self.worker.run_step():
            self.node.schedule(self.node.step_seconds, self._run_step)
        else:
            self._is_stepping = False

    def _run_tick(self):
        if self.node.grant is self:
            self.worker.handle_tick()
            self.node.schedule(self.simulation.settings.tick_seconds, self._run_tick)

    def send_report(self, report):
        payload = messages.encode_message([report])
        self.simulation.observe_message(self.node, report.body)
        self.deliver_in_order(self.server, lambda: self.server.receive_report(self, payload))

    def send_peer_message(self, address, message):
        self.simulation.observe_message(self.node, message.body)
        self.simulation.send_peer_frame(self, address, messages.encode_message(message))

    def disconnect_peers(self, is_stale):
        """The simulated network has no connections."""

    def run_in_background(self, job):
        def run_job():
            continuation = job()
            self.node.schedule(0.0, lambda: self.run_worker(continuation))

        node, now = self.node, self.simulation.now
        seconds = self.simulation.draw_delay() / 2 + node.disk.extra_job_seconds
        node.background_time = max(node.background_time, now) + seconds
        node.schedule(node.background_time - now, run_job)

    def open_disk(self, search_key):
        return self.node.disk


class StrictCoordinator(Coordinator):
    def _handle_error(self, text):
        # Retrying would hide the error. Only a pause during a predecessor scan can cause one.
        assert text == "no worker made progress", text
        super()._handle_error(text)


class ServerNode(Node):
    """The `CoordinatorPort` of one coordinator."""

    def __init__(self, simulation, stored_epoch, checkpoint):
        super().__init__(simulation)
        self.grants = {}
        self.coordinator = StrictCoordinator(
            self, simulation.opening, stored_epoch, checkpoint, simulation.now
        )
        self._run_tick()

    def add_worker(self, node):
        self.grants[node.info.worker_id] = node.grant = grant = Grant(self, node)
        self.notify(grant, lambda: self.coordinator.add_worker(node.info, self.simulation.now))

    def notify(self, grant, callback):
        """Deliver an event of the scheduler, unless the grant ends first."""
        grant.deliver_in_order(self, lambda: grant.is_open and callback())

    def lose_worker(self, grant):
        def report_loss():
            self.release_worker(worker_id)
            self.coordinator.remove_worker(worker_id, self.simulation.now)

        worker_id = grant.node.info.worker_id
        self.notify(grant, report_loss)

    def receive_report(self, grant, payload):
        if grant.is_open:
            (report,) = messages.REPORTS_DECODER.decode(payload)
            running = self.coordinator._running
            is_current = running is not None and running.get_cut().epoch == report.epoch
            if is_current and isinstance(report.body, messages.SaveReport):
                self.simulation.verify_durability(report.body.logs.values(), running.plan.workers)
            self.coordinator.handle_report(grant.node.info.worker_id, report, self.simulation.now)

    def _run_tick(self):
        self.coordinator.handle_tick(self.simulation.now)
        self.schedule(self.simulation.settings.tick_seconds, self._run_tick)

    def _confirm_write(self, is_accepted):
        self.coordinator.handle_write_result(is_accepted, self.simulation.now)
        if self.coordinator.phase is Phase.ENDED:
            self.is_alive = False
            self.simulation.end_coordinator(self)

    def write_search(self, expected_epoch, epoch, checkpoint):
        def write_row():
            is_accepted = simulation.write_row(expected_epoch, epoch, data)
            self.schedule(simulation.draw_delay(), lambda: self._confirm_write(is_accepted))

        simulation = self.simulation
        data = None if checkpoint is None else encode_checkpoint(checkpoint)
        if checkpoint is not None:
            simulation.observe_message(self, checkpoint)
        # The write is on its way, so it can commit after this server has died.
        simulation.schedule(simulation.draw_delay(), write_row)

    def send_command(self, worker_id, command):
        grant, payload = self.grants[worker_id], messages.encode_message(command)
        self.simulation.observe_message(grant.node, command.body)
        grant.deliver_in_order(grant.node, lambda: grant.receive_command(payload))

    def release_worker(self, worker_id):
        grant = self.grants.pop(worker_id)
        grant.is_open = False
        grant.deliver_in_order(grant.node, grant.end_on_worker)

    def report_incident(self, kind):
        self.simulation.statistics[kind] += 1

    def raise_worker_limit(self):
        return False

    def get_worker_limit(self):
        return len(self.simulation.workers) + self.simulation.busy_worker_count
