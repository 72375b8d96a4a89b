"""What a worker does with its assignment: restore the partitions, search, report, trace."""

from collections.abc import Callable, Sequence
from functools import partial

from msgspec.structs import replace

from retrycheck.cluster.partitioned import messages
from retrycheck.cluster.partitioned.batches import unpack_states
from retrycheck.cluster.partitioned.checkpoints import merge_leaf_summaries
from retrycheck.cluster.partitioned.exchange import BatchBody
from retrycheck.cluster.partitioned.messages import Assignment, Status, Totals
from retrycheck.cluster.partitioned.partitions import Partition, Progress
from retrycheck.cluster.partitioned.persistence import LogWriter, PartitionLoader
from retrycheck.cluster.partitioned.ports import EpochPort
from retrycheck.cluster.partitioned.predecessors import PredecessorScan, create_path_report
from retrycheck.cluster.partitioned.replication import Replication
from retrycheck.cluster.partitioned.resident import ResidentSearch
from retrycheck.cluster.partitioned.rounds import RoundSearch
from retrycheck.search.interfaces import Expansion, States, StateSpace
from retrycheck.search.native.records import WORD_BYTES

ExchangeBody = BatchBody | messages.StealRequest
WorkRequest = messages.FindPredecessor | messages.BuildTrace

# A worker reports the totals of its last rounds and of every such multiple, so that all workers
# report some rounds in common however short the rounds are.
_REPORTED_ROUND_COUNT = 16
# A failure discards the rounds after the last verified cut. Up to this many workers report
# each full round at once. More would occupy the server, and wait for their next tick.
_MAX_PROMPT_WORKER_COUNT = 128
# The rounds that wait for a load may take this part of the free memory.
_DEFERRED_MEMORY_DIVISOR = 4
# The memory for the successors that a worker has sent, which is those of a few seconds.
_CACHE_MEMORY_DIVISOR = 20
_MAX_CACHE_BYTES = 128 * 2**20


class AssignedWork:
    """`step_count` increases with every unit of work."""

    _space: StateSpace

    def __init__(
        self,
        port: EpochPort,
        resident: ResidentSearch,
        replication: Replication,
        assignment: Assignment,
    ) -> None:
        self._port = port
        self._resident = resident
        self._replication = replication
        self._assignment = assignment
        self._topology = topology = assignment.unpack_topology()
        self._worker_indexes = {address: i for i, address in enumerate(topology.addresses)}
        buffer_bytes = resident.settings.buffered_round_count * topology.round_bytes
        self._cache_bytes = min(resident.memory_bytes // _CACHE_MEMORY_DIVISOR, _MAX_CACHE_BYTES)
        self._set_memory_bytes = resident.memory_bytes - buffer_bytes - self._cache_bytes
        self._partitions: list[Partition] = []
        self._early_messages: list[tuple[str, ExchangeBody]] = []
        self._early_requests: list[WorkRequest] = []
        self._round_totals: dict[int, Totals] = {}
        self._reported_summary_count = 0
        self._search: RoundSearch | None = None
        self._writer: LogWriter | None = None
        # The activity that `run_step` advances: the search, a predecessor scan, or none.
        self._run_step: Callable[[], bool] | None = None
        self._is_searching = self._is_idle = False
        self.step_count = 0

    def start_restoring(self) -> None:
        resident, assignment = self._resident, self._assignment
        if assignment.context is not None:
            resident.replace_context(assignment.context)
        if resident.space is not None:
            self._restore_partitions(resident.space)
        elif resident.context is not None:
            open_space = partial(resident.spaces.open_space, resident.context)
            self._port.run_in_background(open_space, self._restore_partitions)

    def run_step(self) -> bool:
        has_worked = self._catch_up() or (self._run_step is not None and self._run_step())
        self.step_count += has_worked
        self._is_idle = not has_worked
        return has_worked

    def stop_search(self) -> None:
        """Keep the logs, which a predecessor scan may need."""
        self._run_step, self._is_searching = None, False

    def release_memory(self) -> None:
        """Break the reference cycle with the search, which would outlive the epoch."""
        self.stop_search()
        if self._writer is not None and self._writer.saving_indexes:
            self._resident.ticks_until_save = 0
        self._search, self._writer, self._partitions = None, None, []

    def handle_message(self, sender: str, body: ExchangeBody) -> None:
        if self._search is None:
            self._early_messages.append((sender, body))
        elif isinstance(body, messages.StealRequest):
            self._search.stealing.handle_request(self._worker_indexes[sender], body)
        else:
            self._search.exchange.handle_batch(self._worker_indexes[sender], body)

    def handle_request(self, request: WorkRequest) -> None:
        if self._search is None or self._search.is_behind() or self._early_requests:
            self._early_requests.append(request)
        else:
            self._start_request(request)

    def _start_request(self, request: WorkRequest) -> None:
        if isinstance(request, messages.FindPredecessor):
            if self._is_searching:  # A log that loses its end now may break the path.
                self._save_logs()
            self.stop_search()
            chunk_state_count = self._resident.settings.chunk_state_count
            self._run_step = PredecessorScan(
                self._port, self._space, self._partitions, request, chunk_state_count
            ).run_step
        else:
            self.stop_search()
            trace = self._space.build_trace(unpack_states(request.path, self._space.word_count))
            self._port.send_report(messages.TraceReport(trace))

    def get_awaited_peers(self) -> set[str]:
        if self._search is None or not self._is_searching:
            return set()
        return self._search.exchange.get_awaited_peers()

    def has_started(self) -> bool:
        """Tell whether all workers take part, and this one has restored its partitions."""
        search = self._search
        return search is not None and search.has_started() and not search.is_behind()

    def handle_tick(self) -> None:
        resident, tick_count = self._resident, self._resident.settings.save_tick_count
        if resident.ticks_until_save is None:
            # The workers take turns, so that their segments are no burst on the network.
            resident.ticks_until_save = tick_count - self._assignment.worker_index % tick_count
        resident.ticks_until_save -= 1
        self._report_cuts()
        if self._writer is not None:
            self._writer.report_saved_logs()
            if resident.ticks_until_save <= 0:
                self._save_logs()

    def complete_status(self, status: Status) -> Status:
        """Add what the search knows."""
        state_count = sum(len(partition.states) for partition in self._partitions)
        if (search := self._search) is None:
            return replace(status, state_count=state_count)
        # The first round of a new search also waits for connections, which accuses nobody.
        is_connected = search.has_started() or self._assignment.round_number > 0
        is_stalled = (
            self._is_searching and self._is_idle and is_connected and not search.is_behind()
        )
        inbox = search.exchange.receiver_inbox
        return replace(
            status,
            state_count=state_count,
            frontier_count=len(search.frontier),
            is_stalled=is_stalled,
            received_round=inbox.round_number,
            relayed_round=search.exchange.relay_inbox.round_number,
            awaited_sources=tuple(inbox.list_awaited_senders() if is_stalled else ()),
        )

    def _catch_up(self) -> bool:
        """Insert a round that has waited for a load, or start a request that has waited."""
        if any(partition.insert_deferred_round() for partition in self._partitions):
            return True
        if not self._early_requests or self._search is None or self._search.is_behind():
            return False
        self._start_request(self._early_requests.pop(0))
        return True

    def _save_logs(self) -> None:
        """A log that is behind lacks states of completed rounds, and its load needs the disk."""
        if self._writer is not None and self._search is not None and not self._search.is_behind():
            self._resident.ticks_until_save = self._resident.settings.save_tick_count
            self._writer.save_partitions(self._partitions, self._search.completed_round)

    def _report_cuts(self) -> None:
        totals, self._round_totals = self._round_totals, {}
        if not totals:
            return
        oldest, summaries = max(totals) - _REPORTED_ROUND_COUNT, self._resident.summaries
        reported = {n: x for n, x in totals.items() if n > oldest or n % _REPORTED_ROUND_COUNT == 0}
        has_changed = len(summaries) > self._reported_summary_count
        self._reported_summary_count = len(summaries)
        summary = merge_leaf_summaries(summaries) if has_changed else None
        self._port.send_report(messages.CutReport(reported, summary))

    def _restore_partitions(self, space: StateSpace) -> None:
        resident, assignment = self._resident, self._assignment
        self._space = resident.space = space
        resident.begin_assignment(self._port.epoch, assignment)
        self._partitions = [
            resident.partitions.get(owned.index)
            or Partition(owned.index, space.create_state_set(self._set_memory_bytes))
            for owned in assignment.partitions
        ]
        for partition, owned in zip(self._partitions, assignment.partitions, strict=True):
            if not owned.is_kept:
                partition.expanded_count = owned.expanded_count
            if owned.replay_start is not None:
                partition.add_replay(owned.replay_start)
            add = partial(self._add_partition, partition)
            if owned.is_kept or owned.source is None:
                add()
            else:
                partition.is_loading = True
                loader = PartitionLoader(
                    self._port, resident.directory, space.word_count, partition, owned.head, add
                )
                self._replication.download_chain(owned.head, owned.source, loader.start_loading)
        self._start_search()

    def _add_partition(self, partition: Partition) -> None:
        self.step_count += 1
        self.check_memory()
        partition.is_loading = False
        self._resident.add_partition(partition, self._assignment.round_number)

    def _start_search(self) -> None:
        resident, assignment = self._resident, self._assignment
        self._search = search = RoundSearch(
            self._port,
            self,
            self._space,
            assignment,
            self._topology,
            self._partitions,
            resident.summaries,
            resident.settings.chunk_state_count,
            self._cache_bytes,
        )
        if assignment.is_durable:
            self._writer = LogWriter(
                self._port,
                resident.directory,
                self._replication,
                {owned.index: owned.replica for owned in assignment.partitions},
                max(1, resident.settings.segment_bytes // (self._space.word_count * WORD_BYTES)),
            )
        self._run_step, self._is_searching = search.run_step, True
        search.start_search()
        while self._early_messages:
            self.handle_message(*self._early_messages.pop())

    def _count_free_bytes(self) -> int:
        used_bytes = sum(partition.states.get_memory_bytes() for partition in self._partitions)
        return self._set_memory_bytes - used_bytes

    # The methods of `RoundListener`.

    def check_memory(self) -> None:
        if self._count_free_bytes() < 0:
            raise MemoryError(f"the visited sets exceed {self._set_memory_bytes} bytes")

    def can_defer_round(self) -> bool:
        byte_count = sum(partition.deferred_byte_count for partition in self._partitions)
        return _DEFERRED_MEMORY_DIVISOR * byte_count < self._count_free_bytes()

    def handle_cut(
        self, round_number: int, totals: Totals, progress: Sequence[Progress], is_full: bool
    ) -> None:
        self._round_totals[round_number] = totals
        indexes = (partition.index for partition in self._partitions)
        self._resident.record_cut(round_number, dict(zip(indexes, progress, strict=True)))
        if is_full and len(self._worker_indexes) <= _MAX_PROMPT_WORKER_COUNT:
            self._report_cuts()

    def handle_termination(self, round_number: int, totals: Totals) -> None:
        self.stop_search()
        self._writer, summary = None, merge_leaf_summaries(self._resident.summaries)
        remaining = list(self._partitions)
        coverage: dict[int, messages.PartitionCoverage] = {}

        def cover_next_partition() -> bool:
            partition = remaining.pop()
            settled_count = partition.count_settled_states(partition.get_progress())
            coverage[partition.index] = messages.PartitionCoverage(
                *partition.compute_coverage(), settled_count == len(partition.states)
            )
            if not remaining:
                self.stop_search()
                self._port.send_report(
                    messages.FinalReport(round_number, totals, summary, coverage)
                )
            return True

        self._run_step = cover_next_partition

    def handle_interruption(self, states: States, expansion: Expansion, round_number: int) -> None:
        self.stop_search()
        send_report = self._port.send_report
        if expansion.violating_index is not None:
            state = states[expansion.violating_index]
            send_report(create_path_report(self._space, 0, state, round_number))
        elif expansion.summary.limit is not None:
            send_report(messages.Failure("limit", expansion.summary.limit))
        elif expansion.wider_context is not None:
            self._port.run_in_background(
                partial(self._resident.spaces.pack_context, expansion.wider_context),
                lambda context: send_report(messages.ContextReport(context)),
            )
