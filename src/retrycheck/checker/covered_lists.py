"""The lists of inputs that a search has covered, which later searches need not repeat.

The executions of a list involve only its own operations. So its key leaves out the other peers,
but holds all that the analyses of the whole slice derive from them: the domains of its values, what
the monitor checks, and the faults. Closing a finding only removes violations, so a list stays
covered when more are closed.
"""

from collections import defaultdict
from collections.abc import Iterable
from itertools import groupby
from operator import attrgetter

from msgspec import Struct
from msgspec.structs import astuple, replace

from retrycheck.analysis.footprints import compute_footprint
from retrycheck.checker.coverage import is_exhaustive
from retrycheck.checker.memo import memoize_step
from retrycheck.checker.version import get_checker_version
from retrycheck.schema.goals import FindingKey
from retrycheck.schema.traces import Semantics
from retrycheck.schema.values import compute_digest
from retrycheck.semantics.bounds.input_lists import list_input_lists
from retrycheck.semantics.bounds.value_domains import SliceDomains
from retrycheck.semantics.execution.environment import resolve_environment
from retrycheck.semantics.properties.checks import build_checks
from retrycheck.slices.engines import TaskResult, create_task_result
from retrycheck.slices.facts import iter_fact_paths, keep_facts
from retrycheck.slices.searches import (
    CoverageRecord,
    CoveredList,
    ScenarioSearch,
    SearchResult,
    SearchTask,
)
from retrycheck.slices.slices import Slice


class CoveredLists:
    """`solved` holds those that the solver's searches of this check have covered or skipped."""

    def __init__(self, known: Iterable[CoveredList]) -> None:
        self.solved: dict[CoveredList, None] = {}
        self._by_key = defaultdict[bytes, list[CoveredList]](list)
        for covered_list in known:
            self._by_key[covered_list.key].append(covered_list)

    def list_results(self, search: ScenarioSearch) -> list[TaskResult]:
        """Return a result for each list of `search` that is covered.

        A proof by the kernel reports its states, so the kernel skips lists only after a finding.
        """
        closed_findings = search.slice.goal.closed_findings
        if not self._by_key or (search.engine == "kernel" and not closed_findings):
            return []
        return [
            create_task_result(SearchTask(index), covered.summary)
            for index, key in enumerate(compute_list_keys(search))
            if (covered := self._find_list(key, closed_findings))
        ]

    def add_result(self, search: ScenarioSearch, result: SearchResult) -> None:
        if search.engine == "kernel" and is_exhaustive(result):
            return
        records_by_list = groupby(
            (*result.records, *result.later_records), attrgetter("list_index")
        )
        summaries = {
            index: records[0].summary
            for index, records in ((index, list(group)) for index, group in records_by_list)
            if records[0].summary.exhausting_findings or _is_covered(records)
        }
        keys = compute_list_keys(search) if summaries else []
        for index, summary in summaries.items():
            closed = (*search.slice.goal.closed_findings, *summary.exhausting_findings)
            if (covered := self._find_list(keys[index], closed)) is None:
                rest = replace(
                    summary, violation=None, further_violations=(), exhausting_findings=()
                )
                covered = CoveredList(keys[index], closed, rest)
                self._by_key[covered.key].append(covered)
            if search.engine == "solver":
                self.solved[covered] = None

    def _find_list(self, key: bytes, closed_findings: tuple[FindingKey, ...]) -> CoveredList | None:
        lists = self._by_key.get(key, ())
        return next(
            (
                covered_list
                for covered_list in lists
                if {*covered_list.closed_findings} <= {*closed_findings}
            ),
            None,
        )


def _is_covered(records: list[CoverageRecord]) -> bool:
    return is_exhaustive(
        SearchResult(1, tuple(replace(record, list_index=0) for record in records))
    )


def compute_list_keys(search: ScenarioSearch) -> list[bytes]:
    """Return a key for each list of inputs of `search`, whatever findings are closed."""
    slice_ = replace(search.slice, goal=replace(search.slice.goal, closed_findings=()))
    return _compute_keys(slice_, search.semantics, search.use_reductions, search.shares_lists)


@memoize_step
def _compute_keys(
    slice_: Slice, semantics: Semantics, use_reductions: bool, shares_lists: bool
) -> list[bytes]:
    domains = SliceDomains(slice_, semantics)
    common = (
        get_checker_version(),
        semantics,
        use_reductions,
        shares_lists,
        resolve_environment(slice_, semantics),
    )
    # The analysis of an operation's races follows from its steps and from the other members.
    checks = [
        (key, compute_digest((position, _sort_items(key), _sort_items(value))))
        for position, member in enumerate(astuple(replace(build_checks(slice_), races={})))
        for key, value in (member.items() if isinstance(member, dict) else [(None, member)])
    ]
    always_present = {*slice_.continuations, *(peer.name for peer in slice_.peers if peer.poll)}
    keys = []
    for inputs in list_input_lists(slice_):
        absent = {peer.name for peer in slice_.peers} - {*inputs.operations, *always_present}
        list_checks = sorted(digest for key, digest in checks if key not in absent)
        domain = domains.create_scenario_domain(inputs)
        keys.append(compute_digest((common, _remove_peers(slice_, absent), domain, list_checks)))
    return keys


def _sort_items(value: object) -> object:
    """Replace each mapping and set by sorted digests, as not every key has a canonical order."""
    if isinstance(value, dict | frozenset):
        items = value.items() if isinstance(value, dict) else value
        return sorted(compute_digest(_sort_items(each)) for each in items)
    if isinstance(value, Struct | tuple):
        return list(map(_sort_items, astuple(value) if isinstance(value, Struct) else value))
    return value


def _remove_peers(slice_: Slice, names: set[str]) -> Slice:
    """Also remove the declarations and facts that only those peers use."""
    peers = tuple(peer for peer in slice_.peers if peer.name not in names)
    operations = (slice_.operation, *peers)
    footprints = list(map(compute_footprint, operations))
    tables = {name for footprint in footprints for name in footprint.accessed_tables}
    externals = {name for footprint in footprints for name in footprint.externals}
    channels = {channel.name for footprint in footprints for channel in footprint.sends}
    topics = {operation.topic for operation in operations}
    facts = {fact.path: fact.value for fact in slice_.facts}
    return replace(
        keep_facts(slice_, set(iter_fact_paths(operations, slice_.topic_sources, facts))),
        peers=peers,
        namespaced_fields=(),  # The domain of a list has them.
        tables={name: table for name, table in slice_.tables.items() if name in tables},
        externals={
            name: external for name, external in slice_.externals.items() if name in externals
        },
        callees={name: callee for name, callee in slice_.callees.items() if name in channels},
        topics={name: message for name, message in slice_.topics.items() if name in channels},
        topic_sources={name: each for name, each in slice_.topic_sources.items() if name in topics},
    )
