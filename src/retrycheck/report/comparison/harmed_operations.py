"""Finds the operations that a repeated, lost or unchecked send of another one reaches."""

from collections.abc import Collection

from retrycheck.report.comparison.exempt_work import (
    get_channel_key,
    list_written_keys,
    map_receivers,
)
from retrycheck.report.comparison.rollouts import get_rollout
from retrycheck.report.reading import LazyReport, get_operation_name
from retrycheck.schema.changes import WEAKENING_KINDS, Change
from retrycheck.schema.intent import is_intent_id
from retrycheck.schema.requirements import get_service_name

_INPUT_KINDS = ("topic", "request", "table")


class HarmFinder:
    def __init__(self, base: LazyReport, report: LazyReport) -> None:
        self._base, self._report = base, report

    def collect_harmed_operations(self, change: Change) -> set[str]:
        """Return the receivers of the targets of `change`, and those that its repeats harm.

        The proofs of all that an input reaches trust its declaration.
        """
        if change.id.partition(" ")[0] in _INPUT_KINDS:
            keys = [get_channel_key(change.id)]
            return {name for r in (self._base, self._report) for name in map_receivers(r, keys)}
        is_operation = any(r.get_operation(change.id) for r in (self._base, self._report))
        name = change.id if is_operation else get_operation_name(change.id)
        targets = {key.target for key in change.findings}
        if change.kind in WEAKENING_KINDS:
            targets |= self._collect_weakened_targets(name) if is_operation else {name}
        blockers = {b.partition("/")[0] for b in change.blockers if "/absorbs_duplicates:" in b}
        # A finding of a rollout can have a flow or a `once_per` as its target.
        intents = (
            self._report.find_obligations(get_operation_name(target)).get(target)
            for target in filter(is_intent_id, targets)
        )
        counted = (
            s.operation for item in intents if item and item.intent for s in item.intent.steps
        )
        return self.collect_receivers(name, targets).union(blockers, counted)

    def collect_receivers(self, name: str, targets: Collection[str]) -> set[str]:
        """Return all that the operation `name` reaches through `targets`, in either model.

        The target `name` stands for all of its targets.
        """
        names = set[str]()
        for report in (self._base, self._report):
            operation = report.get_operation(name)
            keys = [
                key
                for key in (list_written_keys(operation) if operation else ())
                if name in targets
                or key.partition(" ")[2] in targets
                or key.removeprefix(f"table {get_service_name(name)}.") in targets
            ]
            # The receivers need the outline of the whole model.
            if any(not key.startswith("external ") for key in keys):
                names.update(map_receivers(report, keys))
        return names

    def _collect_weakened_targets(self, name: str) -> set[str]:
        old, new = self._base.get_operation(name), self._report.get_operation(name)
        if old is None or new is None or not {*new.opt_outs} <= {*old.opt_outs}:
            return {name}
        known_entries = {(e.requirement, e.target, e.kind, e.expires) for e in old.acceptances}
        targets = {
            entry.target
            for entry in new.acceptances
            if (entry.requirement, entry.target, entry.kind, entry.expires) not in known_entries
        }
        known_marks = {(mark.kind, mark.subject, mark.step_digest) for mark in old.marks}
        marks = (m for m in new.marks if (m.kind, m.subject, m.step_digest) not in known_marks)
        targets.update(mark.target or name for mark in marks)
        rollout = get_rollout(self._report, self._base.header.model_hash)
        losses = (item for item in (rollout.weakenings if rollout else ()) if item.id == name)
        return targets | {item.target or name for item in losses}
