"""The search of one worker in one epoch: fill a round, send it, insert what arrives.

The end of each round is a consistent cut, so saves and termination need no pause. At the end
of round `r`, the logs hold every successor that any worker sent in a round up to `r`. The states
that had left the frontier when round `r` was sent were all expanded in such a round, except those
that were granted to thieves after round `r - round_window`.

A worker takes part while it still loads a partition, so that the others go on. Until that log has
caught up, the worker reports no cut and counts as active.
"""

from collections.abc import Sequence
from typing import NamedTuple, Protocol

from retrycheck.cluster.partitioned import batches
from retrycheck.cluster.partitioned.exchange import ACTIVE_FLAG, FULL_FLAG, CompletedRound, Exchange
from retrycheck.cluster.partitioned.expansion import SuccessorBuffer
from retrycheck.cluster.partitioned.messages import Assignment, Topology, Totals
from retrycheck.cluster.partitioned.partitions import Frontier, Partition, Progress
from retrycheck.cluster.partitioned.ports import EpochPort
from retrycheck.cluster.partitioned.replay import Replay
from retrycheck.cluster.partitioned.routing import Routes
from retrycheck.cluster.partitioned.stealing import WorkStealing
from retrycheck.search.interfaces import Expansion, States, StateSpace
from retrycheck.search.native.records import WORD_BYTES
from retrycheck.slices.searches import ExplorationSummary

# A worker sends a round early once one in this many rows has delivered a full one. A slow worker
# then delays nobody, and its frontier grows until others steal from it.
_LEADING_ROW_DIVISOR = 4
# This many local successors use the credit of one that is sent.
_LOCAL_DIVISOR = 4


class RoundListener(Protocol):
    def handle_cut(
        self, round_number: int, totals: Totals, progress: Sequence[Progress], is_full: bool
    ) -> None:
        """If no state is in transit, a later epoch can go on from `progress` of each partition."""

    def handle_termination(self, round_number: int, totals: Totals) -> None:
        """No worker had a state to expand. The search must not be stepped again."""

    def handle_interruption(self, states: States, expansion: Expansion, round_number: int) -> None:
        """The expansion of `states` met a violation or a limit, or needs a wider context.

        `states` were inserted before round `round_number`, which is never sent: the search must
        not be stepped again. So no cut records them as expanded, and a later epoch meets
        the same interruption.
        """

    def check_memory(self) -> None:
        """Raise `MemoryError` if the visited sets exceed the cap."""

    def can_defer_round(self) -> bool:
        """Return whether there is memory for more states of partitions that are behind."""


class _SentRound(NamedTuple):
    """The counters of a worker when it sent a round. `progress` precedes its grants."""

    progress: tuple[Progress, ...]
    sent_count: int
    granted_count: int
    stolen_count: int


class RoundSearch:
    def __init__(
        self,
        port: EpochPort,
        listener: RoundListener,
        space: StateSpace,
        assignment: Assignment,
        topology: Topology,
        partitions: Sequence[Partition],
        summaries: set[ExplorationSummary],
        chunk_state_count: int,
        cache_bytes: int,
    ) -> None:
        word_count = space.word_count
        mask = topology.owner_mask
        self._owner_mask = batches.unpack_states(mask, word_count)[0] if mask else None
        self._partition_cache_bytes = cache_bytes // len(partitions)
        self._listener = listener
        self._space = space
        self._window = topology.round_window
        self._partitions = partitions
        self._chunk_state_count = chunk_state_count
        self._routes = Routes(topology, assignment.worker_index)
        self._credit = max(1, topology.round_bytes // (word_count * WORD_BYTES))
        self._successors = SuccessorBuffer(space, self._credit + self._credit // 2)
        self.frontier = Frontier(partitions, word_count)
        self._replay = Replay(
            space,
            partitions,
            assignment.replay_targets,
            len(self._routes.ranks),
            chunk_state_count,
            self._owner_mask,
        )
        self.exchange = Exchange(port, topology, self._routes, word_count, assignment.round_number)
        self.stealing = WorkStealing(port, topology, self._routes, self.frontier, word_count)

        self.completed_round = assignment.round_number
        self._first_round = self._open_round = assignment.round_number + 1
        self._flags = ACTIVE_FLAG
        self._local_count = 0
        self._stolen_states = self._no_states = self.frontier.take_states(0)
        self._inserted_round: CompletedRound | None = None
        self._insertions: list[tuple[Partition, States]] = []

        self._summaries = summaries
        self._expanded_count = self._sent_count = self._received_count = self._stolen_count = 0
        self._sent_rounds = {
            self._first_round - offset: self._get_counters() for offset in range(self._window + 1)
        }

    def start_search(self) -> None:
        """Send the first round. All workers take part when it ends."""
        # The owner of an initial state may have lost it, and otherwise ignores it.
        if self._routes.worker_index == 0:
            self._successors.append_states(self._space.get_initial_states())
        # Expanding no state gives the findings of the scenario itself.
        expansion = self._successors.expand_states(self._no_states)
        self._summaries.add(expansion.summary)
        if expansion.summary.limit:
            self._listener.handle_interruption(self._no_states, expansion, self._open_round)
        else:
            self._send_round()

    def has_started(self) -> bool:
        return self.completed_round >= self._first_round

    def run_step(self) -> bool:
        """Do a bounded amount of work. Returns false if there is none until a message arrives."""
        return self._insert_successors() or self._fill_round()

    def is_behind(self) -> bool:
        return any(partition.is_behind for partition in self._partitions)

    def _insert_successors(self) -> bool:
        if self._inserted_round is None:
            if self.is_behind() and not self._listener.can_defer_round():
                return False
            self._inserted_round = self.exchange.pop_next_round()
            if self._inserted_round is None:
                return False
            groups = batches.split_batch(
                self._inserted_round.batch, range(len(self._partitions) + 1)
            )
            self._insertions = [
                (partition, group.states)
                for partition, group in zip(self._partitions, groups, strict=True)
                if len(group.states)
            ]
        if self._insertions:
            partition, states = self._insertions.pop()
            partition.insert_round(states, self.completed_round + 1)
            self._received_count += len(states)
        else:
            completed, self._inserted_round = self._inserted_round, None
            self._complete_round(completed)
        return True

    def _complete_round(self, completed: CompletedRound) -> None:
        self._listener.check_memory()
        self.completed_round = round_number = self.completed_round + 1
        self.stealing.handle_offers(round_number, completed.offers, self._get_round_state_count())
        current = self._sent_rounds[round_number]
        settled = self._sent_rounds.pop(round_number - self._window)
        if not completed.flags & ACTIVE_FLAG:
            totals = self._count_totals(current, current, current.progress)
            self._listener.handle_termination(round_number, totals)
            return
        if self.is_behind():
            return
        # The frontier starts before the oldest grant that no thief has expanded yet.
        unsettled = [self._sent_rounds[round_number - age] for age in range(self._window)]
        granting = [item for item in unsettled if item.granted_count > settled.granted_count]
        progress = (granting or [current])[-1].progress
        totals = self._count_totals(current, settled, progress)
        self._listener.handle_cut(round_number, totals, progress, bool(completed.flags & FULL_FLAG))

    def _count_totals(
        self, current: _SentRound, settled: _SentRound, progress: Sequence[Progress]
    ) -> Totals:
        return Totals(
            current.sent_count,
            self._received_count,
            settled.granted_count,
            current.stolen_count,
            tuple(each.expanded_count for each in progress),
            tuple(map(Partition.count_settled_states, self._partitions, progress)),
        )

    def _fill_round(self) -> bool:
        has_credit = self.completed_round >= self._open_round - self._window
        if self.is_behind() and not len(self._stolen_states):
            return has_credit and self._keep_up_with_others()
        # The replay needs no credit to begin a round, so it runs while the window is full.
        if self._replay and not self._is_round_full():
            self._flags |= ACTIVE_FLAG
            if expanded := self._replay.expand_chunk(self._successors):
                self._accept_expansion(*expanded)
        elif not has_credit:
            return False
        elif self._has_stolen_states():
            self._expand_stolen_states()
        elif not self._is_round_full() and (partition := self.frontier.choose_partition()):
            self._expand_chunk(partition)
        elif self._is_round_full() or self.completed_round == self._open_round - 1:
            # Without a full round, waiting for the previous one guarantees that an inactive
            # worker has an empty frontier.
            self._send_round()
        else:
            return False
        return True

    def _keep_up_with_others(self) -> bool:
        """Leave the core to the load, and send only the rounds for which others have work."""
        if self._has_stolen_states():
            self._expand_stolen_states()
        elif self.exchange.has_full_sender(self._open_round):
            self._send_round()
        else:
            return False
        return True

    def _has_stolen_states(self) -> bool:
        if (stolen_states := self.stealing.pop_stolen_states(self._open_round)) is not None:
            self._stolen_states = stolen_states
        return len(self._stolen_states) > 0

    def _expand_stolen_states(self) -> None:
        self._flags |= ACTIVE_FLAG
        states = self._stolen_states[: self._chunk_state_count]
        expansion = self._successors.expand_states(states)
        if self._accept_expansion(states, expansion):
            self._expanded_count += expansion.expanded_count
            self._stolen_count += expansion.expanded_count
            self._stolen_states = self._stolen_states[expansion.expanded_count :]

    def _expand_chunk(self, partition: Partition) -> None:
        """Insert the local successors of some states of `partition`, and buffer the others."""
        self._flags |= ACTIVE_FLAG
        start, buffer_start = partition.expanded_count, len(self._successors)
        if cached := partition.cache.find_range(start):
            self._successors.append_states(cached.successors)
            stop = cached.stop
        else:
            stop = min(len(partition.states), start + self._chunk_state_count)
            states = partition.states.get_states(start, stop)
            expansion = self._successors.expand_states(states)
            if not self._accept_expansion(states, expansion):
                return
            stop = start + expansion.expanded_count
            if self._owner_mask is not None:
                local = self._successors.pop_local_states(buffer_start, states, self._owner_mask)
                partition.insert_round(local, self.completed_round)
                self._local_count += len(local)
            successors = self._successors.get_states(buffer_start)
            partition.cache.add_range(start, stop, successors, self._partition_cache_bytes)
        partition.expanded_count = stop
        self._expanded_count += stop - start

    def _accept_expansion(self, states: States, expansion: Expansion) -> bool:
        """Return false if it has interrupted the search."""
        if expansion.is_interruption:
            self._listener.handle_interruption(states, expansion, self._open_round)
            return False
        if expansion.expanded_count == 0:
            raise RuntimeError(f"the kernel expanded none of {len(states)} states")
        self._summaries.add(expansion.summary)
        return True

    def _has_used_credit(self) -> bool:
        return len(self._successors) + self._local_count // _LOCAL_DIVISOR >= self._credit

    def _is_round_full(self) -> bool:
        if self._has_used_credit():
            return True
        leading_count = self.exchange.count_full_sources(self._open_round)
        is_behind = leading_count * _LEADING_ROW_DIVISOR >= max(1, len(self._routes.sources) - 1)
        return is_behind and len(self._successors) + self._local_count > 0

    def _send_round(self) -> None:
        round_number, flags = self._open_round, self._flags
        if self._has_used_credit():
            flags |= FULL_FLAG
        self._sent_count += len(self._successors)
        counters = self._get_counters()
        offer = self.stealing.create_offer(round_number, self._get_round_state_count())
        has_stolen_states = offer.stolen_states or self.stealing.has_stolen_states()
        if offer.frontier_count or has_stolen_states or self._replay or self.is_behind():
            flags |= ACTIVE_FLAG
        self._sent_rounds[round_number] = counters._replace(
            granted_count=self.stealing.granted_count
        )
        self._open_round, self._flags, self._local_count = round_number + 1, 0, 0
        successors = self._successors.pop_states()
        batch = batches.sort_states(self._space, successors, self._routes.ranks, self._owner_mask)
        self.exchange.send_round(round_number, flags, batch, offer)

    def _get_counters(self) -> _SentRound:
        progress = tuple(partition.get_progress() for partition in self._partitions)
        return _SentRound(
            progress, self._sent_count, self.stealing.granted_count, self._stolen_count
        )

    def _get_round_state_count(self) -> int:
        """Estimate the number of states whose successors fill one round."""
        return max(1, self._credit * (self._expanded_count + 1) // (self._sent_count + 1))
