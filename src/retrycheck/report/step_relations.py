"""Describes what the protections of a step rest on: the other steps, and the handlers of faults.

A comparison requires each digest of the base, so any edit of what one covers is reported.
"""

from collections.abc import Collection, Iterator

from retrycheck.model.declarations import Operation
from retrycheck.model.steps import Fail, Insert, Return, Step, Write, iter_steps
from retrycheck.report.digests import compute_short_digest
from retrycheck.report.references import get_declaration_key
from retrycheck.report.step_paths import map_step_paths
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.steps import NamedDigest

_HANDLER_MEMBERS = ("on_timeout", "on_error", "on_busy")


class RelationFinder:
    def __init__(self, operation: Operation) -> None:
        self._service = get_service_name(operation.name)
        self._steps = tuple(iter_steps(operation.steps))
        self._paths = map_step_paths(operation)

    def iter_handler_digests(self, step: Step) -> Iterator[NamedDigest]:
        """Yield a digest if each fault of `step`, or of its scopes, fails the attempt."""
        for name, members in (("step", [step]), ("scopes", self._paths[step.index].scopes)):
            if all(map(_fails_on_fault, members)):
                yield NamedDigest(compute_short_digest(("fails on a fault", name)))

    def iter_write_digests(
        self, step: Step, guard_tables: Collection[str], ignored_indexes: Collection[int]
    ) -> Iterator[NamedDigest]:
        """Yield the order of `step` and each write to `guard_tables`, or each claim beside it."""
        for write in self._steps:
            if not isinstance(write, Write) or write.index in (step.index, *ignored_indexes):
                continue
            is_atomic = self._shares_transaction(step, write)
            is_claim = isinstance(write, Insert) and write.on_conflict == "fail"
            if write.table in guard_tables or (is_atomic and is_claim):
                order = "atomic" if is_atomic else write.index < step.index
                parts = (type(write).__name__, is_claim, _fails_on_fault(write), order)
                yield self._name_target(write, parts)

    def iter_transaction_digests(self, step: Step) -> Iterator[NamedDigest]:
        """Yield the target of each step that commits together with `step`."""
        for other in self._steps:
            is_transactional = isinstance(other, Write) or getattr(other, "outbox", None)
            if is_transactional and self._shares_transaction(step, other):
                yield self._name_target(other, "commits together")

    def digest_skips(self, step: Step) -> NamedDigest:
        """Digest the conditions and the earlier returns by which an attempt can skip `step`.

        Those on the input alone skip it in every attempt, so they lose no work.
        """
        exits = (s for s in self._steps if isinstance(s, Return) and s.index < step.index)
        paths = [self._paths[each.index].conditions for each in (*exits, step)]
        shared = [
            [c for c in path if any(key for key, _ in c.references) or not c.references]
            for path in paths
        ]
        digests = sorted([condition.digest for condition in path] for path in shared if path)
        return NamedDigest(compute_short_digest(("skips", digests)))

    def _shares_transaction(self, step: Step, other: Step) -> bool:
        index = self._paths[step.index].transaction_index
        return index is not None and index == self._paths[other.index].transaction_index

    def _name_target(self, step: Step, parts: object) -> NamedDigest:
        reference = get_declaration_key(self._service, step), ""
        return NamedDigest(compute_short_digest(parts), (reference,))


def _fails_on_fault(step: Step) -> bool:
    handlers = (getattr(step, name, None) for name in _HANDLER_MEMBERS)
    return all(steps is None or (steps and isinstance(steps[-1], Fail)) for steps in handlers)
