"""Decides from coverage records alone whether a search is a proof."""

from itertools import groupby
from operator import attrgetter

from retrycheck.schema.verdicts import Coverage
from retrycheck.slices.results import LocalResult, create_unknown
from retrycheck.slices.searches import CoverageRecord, SearchResult

_DIGEST_MODULUS = 2**64


def issue_result(stored: LocalResult) -> LocalResult:
    """Return `stored`, a result as the store holds it, unless it is a proof without coverage.

    This is the only source of "proven" by search: what a worker reports is a claim until its
    committed records cover every partition of every task.
    """
    if stored.verdict != "proven" or stored.method == "rule":
        return stored
    scenario_search = stored.scenario_search
    if (
        scenario_search is not None
        and is_exhaustive(scenario_search)
        and sum_coverage(scenario_search) == stored.coverage
    ):
        return stored
    return create_unknown("fault", "The stored coverage records do not cover the bound.")


def is_exhaustive(result: SearchResult) -> bool:
    """Tell whether the records close the tree of tasks, with no violation, limit or fault."""
    if result.list_count > len(result.records):
        return False
    open_tasks = {(list_index, tuple[int, ...]()) for list_index in range(result.list_count)}
    for task, group in groupby(result.records, attrgetter("list_index", "path")):
        records = list(group)
        if task not in open_tasks or not _covers_task(records):
            return False
        open_tasks.remove(task)
        if records[0].subtask_count > len(result.records):
            return False
        open_tasks.update((task[0], (*task[1], each)) for each in range(records[0].subtask_count))
    return not open_tasks and result.list_count > 0 and result.limit is None


def _covers_task(records: list[CoverageRecord]) -> bool:
    """Each partition must have one record, and all must be from one epoch."""
    return all(
        record.partition_index == index
        and record.partition_count == len(records)
        and record.epoch == records[0].epoch
        and record.subtask_count == records[0].subtask_count
        and record.is_frontier_empty
        and record.summary.violation is None
        and record.summary.limit is None
        and record.summary.fault is None
        for index, record in enumerate(records)
    )


def sum_coverage(result: SearchResult) -> Coverage:
    """Each leaf counts as one scenario."""
    records = result.records
    digest = sum(record.digest for record in records) % _DIGEST_MODULUS
    return Coverage(
        sum(record.leaf_count for record in records if record.partition_index == 0),
        sum(record.state_count for record in records),
        f"{digest:016x}",
        any(record.epoch or record.partition_count > 1 for record in records),
    )
