"""The workers that a coordinator holds, and which of them it can use."""

from collections import Counter
from collections.abc import Container, Iterable
from dataclasses import dataclass
from typing import Literal

from retrycheck.cluster.interfaces import WorkerInfo
from retrycheck.cluster.partitioned.checkpoints import SearchContext
from retrycheck.cluster.partitioned.placement import sort_workers
from retrycheck.cluster.partitioned.settings import Settings

SuspensionCause = Literal["unreachable", "disk", "slow"]


@dataclass
class Member:
    """`context` is the last one that the worker was sent."""

    info: WorkerInfo
    context: SearchContext | None = None
    is_recalled: bool = False
    suspension_cause: SuspensionCause | None = None
    suspension_end: float = 0.0
    suspension_count: int = 0


class Membership:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self.members: dict[str, Member] = {}
        self._slow_machine_ends: dict[str, float] = {}
        # Whether the search has lacked the memory of a worker whose disk has failed.
        self.needs_failed_disks = False

    def add_member(self, member: Member, now: float) -> None:
        """A worker that is restarted on an excluded machine stays excluded."""
        self.members[member.info.worker_id] = member
        if (end_time := self._slow_machine_ends.get(member.info.machine_id, now)) > now:
            member.suspension_cause, member.suspension_end = "slow", end_time

    def suspend_worker(self, worker_id: str, cause: SuspensionCause, now: float) -> None:
        """`unreachable` replaces the other causes, under which epochs still await the worker."""
        member = self.members.get(worker_id)
        replaced_causes = (None, "disk", "slow") if cause == "unreachable" else (None,)
        if member is not None and member.suspension_cause in replaced_causes:
            earliest_end = member.suspension_end if member.suspension_cause else now
            member.suspension_cause = cause
            settings = self._settings
            seconds = (
                settings.slow_suspension_seconds if cause == "slow" else settings.suspension_seconds
            )
            member.suspension_end = max(now + seconds * 2**member.suspension_count, earliest_end)
            member.suspension_count += 1

    def suspend_machines(self, machine_ids: Container[str], now: float) -> None:
        for worker_id, member in self.members.items():
            if member.info.machine_id in machine_ids:
                self.suspend_worker(worker_id, "slow", now)
                self._slow_machine_ends[member.info.machine_id] = member.suspension_end

    def readmit_slow_workers(self) -> None:
        self._slow_machine_ends.clear()
        for member in self.members.values():
            if member.suspension_cause == "slow":
                member.suspension_cause = None

    def get_slow_workers(self) -> set[WorkerInfo]:
        return {
            member.info for member in self.members.values() if member.suspension_cause == "slow"
        }

    def end_suspensions(self, now: float) -> None:
        for member in self.members.values():
            if member.suspension_end <= now:
                member.suspension_cause = None

    def list_recalled_ids(self) -> list[str]:
        return [key for key, member in self.members.items() if member.is_recalled]

    def has_recalled_worker(self, workers: Iterable[WorkerInfo]) -> bool:
        return any(self.members[worker.worker_id].is_recalled for worker in workers)

    def list_reachable_workers(self) -> list[WorkerInfo]:
        """Return the workers that can at least serve their segments, or all if there is none."""
        members = self.members.values()
        reachable = [member.info for member in members if member.suspension_cause != "unreachable"]
        return reachable or [member.info for member in members]

    def choose_participants(self) -> tuple[list[WorkerInfo], bool]:
        """Return the sorted workers of the next epoch, and whether it can write checkpoints.

        If most disks fail or memory is short, their workers matter more than checkpoints.
        """
        reachable = [self.members[info.worker_id] for info in self.list_reachable_workers()]
        available = [member for member in reachable if not member.is_recalled]
        available = [
            member for member in available if member.suspension_cause != "slow"
        ] or available
        healthy = [member for member in available if member.suspension_cause != "disk"]
        is_durable = (1 if self.needs_failed_disks else 2) * len(healthy) >= len(available)
        members = healthy if is_durable else available
        return sort_workers([member.info for member in members]), is_durable


def choose_suspects(broken_links: Iterable[tuple[str, str]]) -> list[str]:
    """Return few workers that touch every link from an accuser to an accused worker.

    A worker that is cut off is in many links. In a tie the accused goes.
    """
    links, suspects = sorted(broken_links), []
    while links:
        link_counts = Counter(accused for _, accused in links)
        link_counts.update(reporter for reporter, _ in links)
        suspect = link_counts.most_common(1)[0][0]
        suspects.append(suspect)
        links = [link for link in links if suspect not in link]
    return suspects
