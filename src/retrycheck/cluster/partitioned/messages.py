"""Commands from the coordinator, reports to it, and messages between workers.

Each envelope carries an epoch. Commands and reports arrive in order. The protocol tolerates any
loss, duplication and reordering of the messages between workers.
"""

from typing import Literal, NamedTuple

import msgspec
import zstandard

from retrycheck.cluster.interfaces import PartitionedTask
from retrycheck.cluster.partitioned.checkpoints import SearchContext
from retrycheck.cluster.partitioned.settings import Settings
from retrycheck.schema.traces import Trace
from retrycheck.schema.values import Value
from retrycheck.slices.searches import ExplorationSummary

# The NumPy type and the `struct` format of an element of `Topology.owners`.
OWNER_TYPE = "<H"


class Body(Value, frozen=True, array_like=True, tag=True):
    """The content of an envelope."""


# Commands


class OpenSearch(Body, frozen=True):
    """The first command of a grant."""

    search_key: bytes
    task: PartitionedTask
    settings: Settings


class PrepareContext(Body, frozen=True):
    """Reply with a `ContextReport`."""


class LoadContext(Body, frozen=True):
    """Open the state space ahead of an assignment, which then omits the context."""

    context: SearchContext


class Cut(NamedTuple):
    """The end of a round. The coordinator verifies that no state was in transit there."""

    epoch: int
    round_number: int


class BeginEpoch(Body, frozen=True):
    """Stop the previous epoch, and reply with the `Inventory` of the verified `cut`.

    No saved log that the coordinator needs is older than `first_round`.
    """

    first_round: int
    cut: Cut | None
    peer_timeout_ticks: int


class Topology(Value, frozen=True, array_like=True):
    """The workers of an epoch, which messages identify by their index in `addresses`.

    Row `i` holds the workers from `row_bounds[i]` to `row_bounds[i + 1]`, and `machine_bounds`
    delimits the machines likewise. `route_keys` has a number for each worker, and `owners` a
    worker for each partition, both packed as `OWNER_TYPE`. `round_bytes` is the credit of a round,
    and `round_window` that of rounds. `routing` describes `has_shared_receivers`. The bits of
    `owner_mask` select the partition of a state. If it is empty, all bits do.
    """

    addresses: tuple[str, ...]
    row_bounds: tuple[int, ...]
    machine_bounds: tuple[int, ...]
    route_keys: bytes
    owners: bytes
    round_bytes: int
    round_window: int
    has_shared_receivers: bool
    owner_mask: bytes = b""


def pack_topology(topology: Topology) -> bytes:
    """Every worker receives it in every epoch, which is 30 MB for 1,000 without compression."""
    return zstandard.compress(msgspec.msgpack.encode(topology))


class OwnedPartition(Value, frozen=True, array_like=True):
    """A partition that `is_kept` goes on from the cut of `BeginEpoch`.

    Any other is loaded from the chain of `head`, which the worker at the address `source` has, and
    its frontier starts at `expanded_count`. It is empty without a `source`. The expanded states
    from `replay_start` on are replayed. The worker at `replica` stores the second copy of the log.
    """

    index: int
    is_kept: bool
    head: bytes
    source: str | None
    expanded_count: int
    replay_start: int | None
    replica: str | None


class Assignment(Body, frozen=True):
    """Restore `partitions`, and search on after round `round_number`.

    `context` is omitted if the worker has it. A replay sends the successors that belong to
    `replay_targets`. The logs are saved if the epoch `is_durable`.
    """

    packed_topology: bytes
    worker_index: int
    context: SearchContext | None
    round_number: int
    partitions: tuple[OwnedPartition, ...]
    replay_targets: tuple[int, ...]
    is_durable: bool

    def unpack_topology(self) -> Topology:
        return msgspec.msgpack.decode(zstandard.decompress(self.packed_topology), type=Topology)


class RemoveOldSegments(Body, frozen=True):
    """The store has a checkpoint of logs that this epoch saved: remove all other chains."""


class FindPredecessor(Body, frozen=True):
    """Stop the search, and look for a predecessor that was inserted in a range of rounds.

    `position` is the distance of that predecessor from the violating state.
    """

    position: int
    state: bytes
    start_round: int
    stop_round: int


class BuildTrace(Body, frozen=True):
    """Reply with the `TraceReport` of the concatenated states in `path`."""

    path: bytes


class CloseSearch(Body, frozen=True):
    """Remove every segment of the search, and end the grant."""


CommandBody = (
    OpenSearch
    | PrepareContext
    | LoadContext
    | BeginEpoch
    | Assignment
    | RemoveOldSegments
    | FindPredecessor
    | BuildTrace
    | CloseSearch
)


class Command(Value, frozen=True, array_like=True):
    epoch: int
    body: CommandBody


# Reports


class ContextReport(Body, frozen=True):
    """The first context, or a wider one that a successor needs."""

    context: SearchContext


class Inventory(Body, frozen=True):
    """`stored_heads` are recent segments whose whole chains are on disk.

    `live_indexes` are the partitions that can go on from the cut. None of them has a state of a
    round after `last_round`.
    """

    stored_heads: tuple[bytes, ...]
    live_indexes: tuple[int, ...]
    last_round: int


class Totals(Value, frozen=True, array_like=True):
    """The states that one worker transferred in an epoch, up to the end of one round.

    `expanded_counts` has the start of the frontier of each of its partitions at that cut, and
    `replayed_counts` that of its unfinished replay, or else the same number.
    """

    sent_count: int
    received_count: int
    granted_count: int
    stolen_count: int
    expanded_counts: tuple[int, ...]
    replayed_counts: tuple[int, ...]


class Status(Body, frozen=True):
    """`step_count` increases while the worker makes progress. `unreachable` holds addresses.

    A worker that `is_stalled` waits for others, and `awaited_sources` then has the relays whose
    batch after `received_round` it lacks. It has itself relayed `relayed_round`.
    `busy_disk_ticks` counts the ticks since its disk was idle.
    """

    step_count: int
    unreachable: tuple[str, ...]
    busy_disk_ticks: int
    state_count: int = 0
    frontier_count: int = 0
    is_stalled: bool = False
    received_round: int = 0
    relayed_round: int = 0
    awaited_sources: tuple[int, ...] = ()


class CutReport(Body, frozen=True):
    """`round_totals` has some of the rounds that the worker has completed since its last report.

    `summary` covers all states that it has expanded, and is omitted if it has not changed.
    """

    round_totals: dict[int, Totals]
    summary: ExplorationSummary | None


class SavedLog(Value, frozen=True, array_like=True):
    """The chain of `head` has the log at the end of `round_number`, and maybe part of the next."""

    head: bytes
    round_number: int


class SaveReport(Body, frozen=True):
    """Both copies of each of `logs` are durable. They are keyed by partition."""

    logs: dict[int, SavedLog]


class PartitionCoverage(Value, frozen=True, array_like=True):
    state_count: int
    digest: int
    is_frontier_empty: bool


class FinalReport(Body, frozen=True):
    """No worker had a state to expand in round `round_number`."""

    round_number: int
    totals: Totals
    summary: ExplorationSummary
    partitions: dict[int, PartitionCoverage]


class PathReport(Body, frozen=True):
    """A violating state if `position` is 0, or else the answer to `FindPredecessor`.

    `state` was inserted in round `round_number` or earlier.
    """

    position: int
    state: bytes
    round_number: int
    is_initial: bool


class NoPredecessor(Body, frozen=True):
    """The other answer to `FindPredecessor`."""

    position: int
    stop_round: int


class TraceReport(Body, frozen=True):
    trace: Trace


FailureCause = Literal["limit", "memory", "disk", "segment", "error"]


class Failure(Body, frozen=True):
    """The worker cannot continue the epoch.

    The cause is a `limit` of the kernel, the `memory` cap, a failing `disk`, a missing or corrupt
    `segment`, or any other `error`.
    """

    cause: FailureCause
    text: str


ReportBody = (
    ContextReport
    | Inventory
    | Status
    | CutReport
    | SaveReport
    | FinalReport
    | PathReport
    | NoPredecessor
    | TraceReport
    | Failure
)


class Report(Value, frozen=True, array_like=True):
    epoch: int
    body: ReportBody


# Messages between workers


class PackedBatch(Value, frozen=True, array_like=True):
    """The arrays of a `batches.Batch`."""

    counts: memoryview
    checksums: memoryview
    states: memoryview
    is_compressed: bool


class RelayBatch(Body, frozen=True):
    """The first hop: successors for the owners that the recipient relays to.

    `round_number` is the sequence number: each round has one batch for each route.
    """

    round_number: int
    flags: int
    batch: PackedBatch


class ReceiverBatch(Body, frozen=True):
    """The second hop: the successors that the row of the sender has for the recipient's owners.

    `flags` is the union of the flags of that row. `frontier_count` is the size of the frontier of
    the sender, and `stolen_states` are states of it that the recipient must expand.
    """

    round_number: int
    flags: int
    batch: PackedBatch
    frontier_count: int
    stolen_states: bytes
    stolen_checksum: int


class OwnerBatch(Body, frozen=True):
    """The third hop: the successors that the sender has received for the recipient."""

    round_number: int
    flags: int
    batch: PackedBatch


class StealRequest(Body, frozen=True):
    state_count: int


class ReplicateChain(Body, frozen=True):
    """Store the segment `head`, fetch its predecessors, and reply with `ChainReplicated`.

    A repeat has empty `data`, so the replica fetches `head` too if it lacks it.
    """

    head: bytes
    data: bytes


class ChainReplicated(Body, frozen=True):
    head: bytes


class FetchSegments(Body, frozen=True):
    """Send up to `count` segments: `digest` and its predecessors."""

    digest: bytes
    count: int


class SegmentData(Body, frozen=True):
    digest: bytes
    segments: list[bytes]


class Ping(Body, frozen=True):
    pass


class Pong(Body, frozen=True):
    pass


PeerBody = (
    RelayBatch
    | ReceiverBatch
    | OwnerBatch
    | StealRequest
    | ReplicateChain
    | ChainReplicated
    | FetchSegments
    | SegmentData
    | Ping
    | Pong
)


class PeerMessage(Value, frozen=True, array_like=True):
    search_key: bytes
    epoch: int
    sender: str
    body: PeerBody


COMMAND_DECODER = msgspec.msgpack.Decoder(Command)
REPORTS_DECODER = msgspec.msgpack.Decoder(list[Report])
PEER_DECODER = msgspec.msgpack.Decoder(PeerMessage)
encode_message = msgspec.msgpack.Encoder().encode
