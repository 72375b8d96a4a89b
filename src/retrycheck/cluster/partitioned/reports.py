"""The checks that the reports of all workers must pass before the coordinator commits them."""

from collections.abc import Mapping, Sequence
from typing import TypeVar

from msgspec.structs import replace

from retrycheck.cluster.partitioned.checkpoints import merge_leaf_summaries
from retrycheck.cluster.partitioned.messages import FinalReport, Totals
from retrycheck.slices.engines import TaskResult, create_task_result
from retrycheck.slices.searches import ExplorationSummary, SearchTask

_Entry = TypeVar("_Entry")


class InconsistentReportsError(Exception):
    """The reports do not describe a consistent cut, so the epoch must be discarded."""


def verify_cut(reports: Sequence[FinalReport]) -> ExplorationSummary:
    """Check that no state was in transit at the end of the round, and return the findings."""
    round_numbers = sorted({report.round_number for report in reports})
    if len(round_numbers) != 1:
        raise InconsistentReportsError(f"the workers reported the rounds {round_numbers}")
    verify_totals([report.totals for report in reports])
    return merge_leaf_summaries(report.summary for report in reports)


def verify_totals(totals: Sequence[Totals]) -> None:
    """`totals` has those of every worker for one round."""
    if difference := sum(item.sent_count - item.received_count for item in totals):
        raise InconsistentReportsError(f"sent and received states differ by {difference}")
    if difference := sum(item.granted_count - item.stolen_count for item in totals):
        raise InconsistentReportsError(f"granted and stolen states differ by {difference}")


def join_partitions(shares: Sequence[Mapping[int, _Entry]], partition_count: int) -> list[_Entry]:
    """Return the entries in order, and check that each partition has exactly one."""
    indexes = sorted(index for share in shares for index in share)
    if indexes != list(range(partition_count)):
        raise InconsistentReportsError(
            f"the workers reported {len(indexes)} partitions, {len(set(indexes))} of them "
            f"distinct, but the search has {partition_count}"
        )
    entries = {index: entry for share in shares for index, entry in share.items()}
    return [entries[index] for index in indexes]


def create_result(
    reports: Sequence[FinalReport],
    task: SearchTask,
    partition_count: int,
    epoch: int,
    earlier_summary: ExplorationSummary,
    subtask_cubes: tuple[bytes, ...],
) -> TaskResult:
    """`earlier_summary` covers the states that the workers of earlier epochs expanded."""
    summary = merge_leaf_summaries([verify_cut(reports), earlier_summary])
    coverage = join_partitions([report.partitions for report in reports], partition_count)
    result = create_task_result(task, summary, subtask_cubes, leaf_count=1)
    records = tuple(
        replace(
            result.records[0],
            state_count=item.state_count,
            digest=item.digest,
            is_frontier_empty=item.is_frontier_empty and result.records[0].is_frontier_empty,
            partition_index=index,
            partition_count=partition_count,
            epoch=epoch,
        )
        for index, item in enumerate(coverage)
    )
    return replace(result, records=records)


def create_partial_result(
    task: SearchTask,
    state_count: int,
    summary: ExplorationSummary,
    epoch: int,
    subtask_cubes: tuple[bytes, ...] = (),
) -> TaskResult:
    """Return the result of a search that a violation, a limit or a fault ended."""
    result = create_task_result(task, summary, subtask_cubes, state_count)
    return replace(result, records=(replace(result.records[0], epoch=epoch),))
