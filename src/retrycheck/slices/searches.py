"""A search of every scenario of one slice, its tasks, and their coverage records."""

from collections.abc import Iterable
from typing import Literal

from msgspec.structs import replace

from retrycheck.schema.goals import FindingKey, StepReference
from retrycheck.schema.traces import Semantics, Trace
from retrycheck.schema.values import Value
from retrycheck.slices.slices import Slice

EngineName = Literal["kernel", "solver"]
# Orders the tasks of a search: by list, and breadth first within a list.
TaskPosition = tuple[int, int, tuple[int, ...]]


_STATE_ADVICE = (
    "which multiply with each input, attempt and retry, and with each poller and subscriber that "
    "the operation feeds. Publish after its last write, or through an outbox in that transaction, "
    "or split the operation. With `bounds` of its own, such as `{inputs: 2}`, the search for its "
    "verdict has no limit on states"
)
WORK_LIMIT = f"the check has reached its limit on the work for its states, {_STATE_ADVICE}"


class SearchLimits(Value, frozen=True):
    """The most work for each list of inputs. No limit depends on the machine or on timing.

    `leaf_count` counts the cubes into which the list is divided, searched or not. `state_count`
    counts the kernel's states. `solver_resource_count` is in the solver's resource units, for one
    task. With `ends_search`, the first list that reaches a limit ends the search.

    `work_count` limits `TaskResult.work_count`. It only applies together with `state_count`.
    """

    leaf_count: int = 1_000_000
    state_count: int | None = None
    solver_resource_count: int = 600_000_000
    ends_search: bool = False
    work_count: int | None = None

    def find_kernel_limit(self, state_count: int, work_count: int) -> str | None:
        """Return the text of the limit that the counts of one list exceed, if any."""
        if self.state_count is not None and state_count > self.state_count:
            return self.describe_state_limit()
        return WORK_LIMIT if self.work_count is not None and work_count > self.work_count else None

    def describe_leaf_limit(self, size_hint: str) -> str:
        causes = f", which multiply mostly by {size_hint}" if size_hint else ""
        return (
            f"one list of inputs has more than {self.leaf_count:,} cases{causes}. Narrow their "
            "types or `initial` values, or move independent branches to operations of their own"
        )

    def describe_state_limit(self) -> str:
        return f"one list of inputs has more than {self.state_count:,} states, {_STATE_ADVICE}"


# A trial of the kernel, which a wide handler leaves after about 0.2 s.
TRIAL_LIMITS = SearchLimits(leaf_count=3_000, ends_search=True)
FULL_LIMITS = SearchLimits()


class SearchTask(Value, frozen=True, array_like=True):
    """The list of inputs with `list_index`, or the part of it that `cube` describes.

    `path` holds the position of each ancestor among its siblings, and is empty for the whole list.
    Only the engine reads `cube`, in any process. It is empty for the whole list.
    """

    list_index: int
    path: tuple[int, ...] = ()
    cube: bytes = b""

    @property
    def position(self) -> TaskPosition:
        return self.list_index, len(self.path), self.path


class ExplorationSummary(Value, frozen=True, array_like=True, gc=False):
    """What the explored states show.

    `limit` names the overflow or resource limit that ended the exploration. `reached_steps` holds
    the indexes of the checked operation's writes that matched, calls and publishes. `repeats` holds
    the publishes and operation calls, bookkeeping aside, that were a repeat for a monitored input.
    `is_skipped` says that recoverability skips every scenario. `fault` names a cause that ended the
    exploration and may not recur, such as a lack of memory. Each of `further_violations` is a
    violation once the findings of `violation` and of those before it are closed. If
    `exhausting_findings` is not empty, the whole list has no violation once those are closed too,
    and the other members are complete.
    """

    violation: Trace | None = None
    limit: str | None = None
    reached_steps: tuple[int, ...] = ()
    repeats: tuple[StepReference, ...] = ()
    is_skipped: bool = False
    fault: str | None = None
    further_violations: tuple[Trace, ...] = ()
    exhausting_findings: tuple[FindingKey, ...] = ()


class SearchPreparation(Value, frozen=True):
    """What each worker would compute before its first task of a search by the solver.

    `input_lists` has the members of each `InputList`. `summary` is that of a single input.
    """

    input_lists: tuple[tuple[tuple[str, ...], tuple[int, ...]], ...]
    summary: ExplorationSummary | None


class ScenarioSearch(Value, frozen=True):
    """The search of `slice`, with exactly the facts that it lists, under `semantics`.

    `preparation` follows from the other members, and is no part of the search's key. With
    `shares_lists`, the kernel skips what other lists cover, so only all lists together prove.
    """

    slice: Slice
    semantics: Semantics
    use_reductions: bool
    engine: EngineName = "kernel"
    limits: SearchLimits = FULL_LIMITS
    preparation: SearchPreparation | None = None
    shares_lists: bool = False


class CoveredList(Value, frozen=True, array_like=True):
    """The list of inputs with `key` has no violation once `closed_findings` are closed."""

    key: bytes
    closed_findings: tuple[FindingKey, ...]
    summary: ExplorationSummary


def merge_summaries(summaries: Iterable[ExplorationSummary]) -> ExplorationSummary:
    """Return the summary of all the scenarios of `summaries`, with their first violation."""
    items = list(summaries)
    return ExplorationSummary(
        violation=next(filter(None, (item.violation for item in items)), None),
        limit=next(filter(None, (item.limit for item in items)), None),
        reached_steps=tuple(sorted({index for item in items for index in item.reached_steps})),
        repeats=tuple(sorted({repeat for item in items for repeat in item.repeats})),
        is_skipped=all(item.is_skipped for item in items),
        fault=next(filter(None, (item.fault for item in items)), None),
        further_violations=next((item.further_violations for item in items if item.violation), ()),
        exhausting_findings=items[0].exhausting_findings if len(items) == 1 else (),
    )


class CoverageRecord(Value, frozen=True, array_like=True, gc=False):
    """The explored states of one partition of the task with `list_index` and `path`.

    If `is_frontier_empty`, the task is covered once its `subtask_count` subtasks are. `leaf_count`
    counts the cubes that it covered itself. `digest` is the sum of the hashes of the states modulo
    2**64, so the records of the partitions add up to the record of a search on one worker.
    """

    list_index: int
    state_count: int
    digest: int
    is_frontier_empty: bool
    summary: ExplorationSummary
    partition_index: int = 0
    partition_count: int = 1
    epoch: int = 0
    path: tuple[int, ...] = ()
    subtask_count: int = 0
    leaf_count: int = 1


class SearchResult(Value, frozen=True):
    """The records of a search, in the order of their tasks and partitions.

    A search stops at a violation, and a list at `limit`, so other records may be missing.
    `later_records` are those of later lists that other workers had finished by then. They depend on
    timing, and only save the next search its work. `work_counts` has an item for each list of
    `records`.
    """

    list_count: int
    records: tuple[CoverageRecord, ...]
    limit: str | None = None
    later_records: tuple[CoverageRecord, ...] = ()
    work_counts: tuple[int, ...] = ()

    @property
    def is_skipped(self) -> bool:
        return all(record.summary.is_skipped for record in self.records)

    def find_violation(self) -> Trace | None:
        return next(filter(None, (record.summary.violation for record in self.records)), None)

    def list_violations(self) -> list[Trace]:
        """Return the first violation, and the further ones that its task has found."""
        for summary in (record.summary for record in self.records):
            if summary.violation is not None:
                return [summary.violation, *summary.further_violations]
        return []

    def find_limit(self) -> str | None:
        return next(filter(None, (record.summary.limit for record in self.records)), self.limit)

    def find_fault(self) -> str | None:
        return next(filter(None, (record.summary.fault for record in self.records)), None)

    def collect_reached_steps(self) -> set[int]:
        return {index for record in self.records for index in record.summary.reached_steps}

    def collect_repeats(self) -> set[StepReference]:
        return {repeat for record in self.records for repeat in record.summary.repeats}


def join_results(results: Iterable[SearchResult]) -> SearchResult:
    """Return one result that is exhaustive if each of `results` is."""
    joined = SearchResult(0, ())
    for result in results:
        offset = joined.list_count
        records = (
            replace(record, list_index=offset + record.list_index) for record in result.records
        )
        joined = SearchResult(
            offset + result.list_count, (*joined.records, *records), joined.limit or result.limit
        )
    return joined
