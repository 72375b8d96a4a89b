"""The sizes and timeouts of a partitioned search. No setting affects a verdict."""

from retrycheck.schema.values import Value


class Settings(Value, frozen=True):
    partitions_per_worker: int = 8
    # The search that counts the values of an owner mask, and those that a partition needs.
    beam_width: int = 4096
    mask_values_per_partition: int = 4
    # A worker must have this many states before an uneven spread makes the search hash all bits.
    skewed_state_count: int = 2_000_000
    # A frontier must exceed twice the usual one by this many states before partitions move.
    backlog_state_count: int = 400_000
    # Up to this many workers exchange states directly. More workers use two hops, and three
    # if they form more rows than the second limit.
    direct_worker_limit: int = 32
    two_hop_row_limit: int = 24
    # The successors that a worker sends in one round, for each of its connections and in total.
    batch_bytes: int = 64 * 2**10
    minimum_round_bytes: int = 4 * 2**20
    # The minimum is divided by this after two losses of workers within `churn_seconds`.
    churn_round_divisor: int = 4
    churn_seconds: float = 6.0
    # A worker may fill round `r` once it has inserted round `r - round_window`. This credit bounds
    # every queue of batches.
    round_window: int = 6
    # The number of states that one step of a worker expands.
    chunk_state_count: int = 4096
    # The uncompressed size of the states in one checkpoint file.
    segment_bytes: int = 4 * 2**20
    # The states that one worker loads after a failure, unless one partition has more.
    restore_state_count: int = 1_000_000

    tick_seconds: float = 0.5
    # The interval at which a worker saves its logs, and the coordinator commits them.
    checkpoint_interval_seconds: float = 2.0
    # A peer that answers no ping for this many ticks is reported as unreachable.
    peer_timeout_ticks: int = 24
    # An epoch in which no worker makes progress for this long is abandoned.
    stall_timeout_seconds: float = 30.0
    # The first exclusion of a worker that is unreachable or has a failing disk. Each one doubles.
    suspension_seconds: float = 20.0
    # The window in which a machine is judged. A slow one's first exclusion is longer.
    slow_machine_seconds: float = 3.0
    slow_suspension_seconds: float = 120.0
    # A checkpoint that has not committed after this long is an incident.
    overdue_checkpoint_seconds: float = 15.0
    # The longest wait for a worker that has the only copy of a partition.
    recovery_timeout_seconds: float = 10.0
    # The longest wait for busy or suspended workers after the memory is exhausted.
    memory_timeout_seconds: float = 60.0
    # The coordinator writes to the store at this interval. Another server takes over a search
    # whose row is older than `takeover_seconds`.
    renewal_seconds: float = 2.0
    takeover_seconds: float = 8.0
    # The longest wait for the workers and the store when a search closes.
    close_timeout_seconds: float = 1.0

    @property
    def save_tick_count(self) -> int:
        return max(1, round(self.checkpoint_interval_seconds / self.tick_seconds))

    @property
    def buffered_round_count(self) -> int:
        """The buffers of a worker hold up to this many rounds: two windows and some copies."""
        return 2 * self.round_window + 6
