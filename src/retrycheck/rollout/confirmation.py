"""Recognizes an execution of the model of both releases that shows no harm of a deployment.

Its finding then only keeps the obligation from being proven.
"""

import itertools
from collections.abc import Iterator

from retrycheck.model.declarations import Model
from retrycheck.model.steps import Call, Publish, get_step_target, iter_steps
from retrycheck.rollout.issues import Issue
from retrycheck.rollout.operations import find_operation
from retrycheck.rollout.releases import Releases
from retrycheck.rollout.routes import Routes, get_channel_of
from retrycheck.schema.traces import ScenarioInput, Segment


class Confirmer:
    def __init__(self, releases: Releases, mixed: Model) -> None:
        self._releases, self._mixed = releases, mixed
        self._routes = Routes(mixed, follows_bookkeeping=True)

    def is_unconfirmed(self, issue: Issue, has_own_duplicate: bool) -> bool:
        """`has_own_duplicate` is set if the edit alone repeats work on the target of `issue`."""
        if issue.finding is None:
            return False
        segments, last = issue.finding.segments, issue.finding.segments[-1]
        return (
            any(self._is_unsent(sample) for s in segments for sample in s.trace.scenario.inputs)
            or (last.violation.code == "surplus-work" and self._has_shared_key(last))
            or (issue.family == "loss" and has_own_duplicate and _repeats_change(last))
        )

    def _is_unsent(self, sample: ScenarioInput) -> bool:
        """The merged type of an input also admits messages that neither release can get."""
        releases = self._releases
        old, new = (find_operation(m, sample.operation) for m in (releases.old, releases.new))
        if old is None or new is None or (channel := get_channel_of(new)) is None:
            return False
        old_fields, fields = old.input.fields, new.input.fields
        filled = {name for name, value in sample.fields.items() if value is not None}
        if releases.old_routes.list_sends(channel):
            has_both = filled - old_fields.keys() and filled - fields.keys()
            return bool(has_both and releases.new_routes.list_sends(channel))
        # An outside sender does not change, and the edit states that it fills these fields.
        nulls = (sample.fields.keys() - filled) & old_fields.keys() & fields.keys()
        return any(not fields[name].optional for name in nulls)

    def _has_shared_key(self, segment: Segment) -> bool:
        """Tell whether the surplus step and one on another target lead to the same keyed work."""
        pairs = itertools.permutations(self._iter_routes(segment), 2)
        return any(
            target == segment.violation.target != other_target and digests & other_digests
            for (target, digests), (other_target, other_digests) in pairs
        )

    def _iter_routes(self, segment: Segment) -> Iterator[tuple[str, set[tuple[str, bytes]]]]:
        """Yield the target of each executed call or publish, with the keyed work at its end."""
        for reference in {event.step for event in segment.events if event.step}:
            operation = self._mixed.get_operation(reference.operation)
            for step in iter_steps(operation.steps):
                if step.index == reference.index and isinstance(step, Call | Publish):
                    leaves = self._routes.collect_leaves(step, operation)
                    yield get_step_target(step), {(x.target, x.digest) for x in leaves if x.digest}


def _repeats_change(segment: Segment) -> bool:
    """Tell whether two attempts of one input change the target of the violation."""
    changes = {
        (event.input_index, event.attempt)
        for event in segment.events
        if event.target == segment.violation.target and event.kind in ("insert", "update")
    }
    return len(changes) > len({input_index for input_index, _ in changes})
