"""Selects the targets of `lost-work`, whichever execution a search has found first.

Several sets of targets can excuse all losses once they are closed. The reported one results if all
are closed, and each is opened in turn, the last step's first, unless that admits a violation.
"""

from contextlib import suppress

from msgspec.structs import replace

from retrycheck.checker.collector import FindingCollector
from retrycheck.checker.coverage import is_exhaustive
from retrycheck.checker.findings import FindingBuilder
from retrycheck.checker.layers import LayeredSearch
from retrycheck.checker.missing_facts import MissingFactFinder
from retrycheck.schema.goals import FindingKey
from retrycheck.schema.traces import Trace
from retrycheck.semantics.properties.findings import list_loss_keys
from retrycheck.semantics.traces.replay import ReplayError
from retrycheck.slices.results import Finding
from retrycheck.slices.slices import Slice


def select_loss_findings(collector: FindingCollector, search: LayeredSearch) -> list[Finding]:
    """`collector` must have all findings. It keeps its own if a loss needs an absent fact."""
    losses = [each for each in collector.findings if each.key.kind == "lost-work"]
    if losses and all(each.semantics == "must" for each in losses):
        with suppress(ReplayError):
            selected = _LossSelection(collector.slice, losses, search).select_findings()
            return [each for each in collector.findings if each not in losses] + selected
    return collector.findings


class _LossSelection:
    def __init__(self, slice_: Slice, losses: list[Finding], search: LayeredSearch) -> None:
        self._slice, self._search = slice_, search
        self._losses = {each.key: each for each in losses}
        self._traces = [each.segment.trace for each in losses]
        self._keys = list_loss_keys(slice_, "lost-work")
        self._other_keys = set(slice_.goal.closed_findings) - self._losses.keys()
        self._builder = FindingBuilder(MissingFactFinder(search))

    def select_findings(self) -> list[Finding]:
        """A known trace only keeps a key closed, so a search has to confirm the opened ones."""
        found = list(self._losses.values())
        if all(
            self._is_violation({*self._keys} - {each.key}, each.segment.trace) for each in found
        ):
            return found
        tried_sets = [set(self._losses)]
        while set(witnesses := self._find_witnesses()) not in tried_sets:
            tried_sets.append(set(witnesses))
            slice_ = self._close_keys(set(witnesses))
            if is_exhaustive(result := self._search.run_search(slice_, "may")):
                selected = [self._create_finding(key, *each) for key, each in witnesses.items()]
                return selected if [each.key for each in selected] == list(witnesses) else found
            if (trace := result.find_violation()) is not None:
                self._traces.append(self._builder.create_must_finding(slice_, trace).segment.trace)
        return found

    def _find_witnesses(self) -> dict[FindingKey, tuple[set[FindingKey], Trace]]:
        """Return each key that stays closed, with the other closed keys and a violating trace."""
        closed, witnesses = set(self._keys), {}
        for key in reversed(self._keys):
            others = closed - {key}
            trace = next((each for each in self._traces if self._is_violation(others, each)), None)
            if trace is None:
                closed = others
            else:
                witnesses[key] = others, trace
        return dict(reversed(witnesses.items()))

    def _create_finding(self, key: FindingKey, closed: set[FindingKey], trace: Trace) -> Finding:
        known = self._losses.get(key)
        return known or self._builder.create_must_finding(self._close_keys(closed), trace)

    def _is_violation(self, closed: set[FindingKey], trace: Trace) -> bool:
        return self._builder.is_violation(self._close_keys(closed), trace)

    def _close_keys(self, keys: set[FindingKey]) -> Slice:
        closed = tuple(sorted(self._other_keys | keys))
        return replace(self._slice, goal=replace(self._slice.goal, closed_findings=closed))
