"""The checks of one edit against its base: the model to run, and the verdicts from its report."""

import contextlib
import sys
from collections import defaultdict
from collections.abc import Iterator

from retrycheck.model.loader import LoadedModel, align_layouts
from retrycheck.report.reading import LazyReport
from retrycheck.rollout.advice import ADVICE
from retrycheck.rollout.assembly import ModelAssembler
from retrycheck.rollout.attribution import Attributor, KnownIssues
from retrycheck.rollout.confirmation import Confirmer
from retrycheck.rollout.equivalence import is_equivalent_edit
from retrycheck.rollout.hazards import Hazard
from retrycheck.rollout.intent_issues import iter_intent_issues
from retrycheck.rollout.interfaces import Interfaces
from retrycheck.rollout.issues import create_decoder, is_collision_of_keys, list_differing_issues
from retrycheck.rollout.lowering import collect_rekeyed_externals, lower_operations
from retrycheck.rollout.missed_rows import iter_missed_rows
from retrycheck.rollout.moved_inputs import iter_moved_inputs
from retrycheck.rollout.moved_work import iter_moved_work
from retrycheck.rollout.new_counters import iter_unmatched_decrements
from retrycheck.rollout.obligations import Failures, build_obligation, describe_note, list_advice
from retrycheck.rollout.operations import find_operation
from retrycheck.rollout.passed_values import iter_misread_values
from retrycheck.rollout.releases import pair_releases
from retrycheck.rollout.switched_sources import iter_switched_sources
from retrycheck.rollout.traces import TraceWriter
from retrycheck.rollout.undeclared_calls import FurtherCall, iter_further_calls
from retrycheck.rollout.unreached_work import iter_activated_steps, iter_unreached_work
from retrycheck.rollout.unread_dead_letters import iter_unread_dead_letters
from retrycheck.rollout.unused_queries import iter_unused_queries
from retrycheck.rollout.work.comparison import iter_work_losses
from retrycheck.schema.options import RunOptions, is_selected
from retrycheck.schema.report import ROLLOUT_SUFFIX, FurtherCalls, ModelWeakening, Rollout
from retrycheck.schema.verdicts import TRANSIENT_CAUSES

# The alignment takes seven frames for each of up to 160 levels of nested steps.
_RECURSION_LIMIT = 4000


@contextlib.contextmanager
def _raise_recursion_limit() -> Iterator[None]:
    previous_limit = sys.getrecursionlimit()
    sys.setrecursionlimit(max(previous_limit, _RECURSION_LIMIT))
    try:
        yield
    finally:
        sys.setrecursionlimit(previous_limit)


class RolloutCheck:
    """`mixed` is the model of both releases, or `None` if no operation needs a search.

    `aligned` has the base and the edit, with the same layouts of derived values. The edit
    `is_equivalent` if it only renames, respells, and adds fields that nothing reads.
    """

    @_raise_recursion_limit()
    def __init__(self, base: LoadedModel, edit: LoadedModel, options: RunOptions) -> None:
        self.aligned = base, edit = align_layouts(base, edit)
        self._base, self._edit, self._options = base, edit, options
        self._releases = releases = pair_releases(base.model, edit.model)
        interfaces = Interfaces(releases)
        self._lowered, unsupported = lower_operations(releases, interfaces)
        hazards = (
            *_iter_type_conflicts(unsupported),
            *iter_moved_work(releases),
            *iter_moved_inputs(releases),
            *iter_unmatched_decrements(releases),
            *iter_missed_rows(releases),
            *iter_switched_sources(releases),
            *iter_misread_values(releases, interfaces),
            *iter_unread_dead_letters(base, edit, releases),
        )
        self._hazards = [hazard for hazard in hazards if self._is_selected(hazard.operation)]
        self._further_calls = tuple(self._iter_further_calls())
        self._weakenings = tuple(dict.fromkeys(self._iter_weakenings()))
        self.is_equivalent = is_equivalent_edit(releases)
        self._decode_obligation = create_decoder()
        self.mixed: LoadedModel | None = None
        if self._lowered:
            assembler = ModelAssembler(base, edit, releases, interfaces, self._lowered)
            self.mixed = assembler.build_model()

    def build_rollout(self, reports: tuple[LazyReport, ...] = ()) -> Rollout | None:
        """Return `None` if the steps alone show that the edit is safe.

        `reports` holds that of `mixed` and the edit's. Without the base's as a third, each finding
        of the base counts as new. Without any, the result has only what the steps show.
        """
        failures = defaultdict[str, Failures](lambda: Failures([], []))
        for hazard in self._hazards:
            failures[hazard.operation].hazards.append(hazard)
        notes, writer = [], None
        names = set(failures)
        if self.mixed is not None and reports:
            notes = self._add_issues(failures, reports)
            writer = TraceWriter(self._base, self.mixed, self._lowered, self._releases.base_names)
            names.update(failures, (item.subject for item in self._lowered.values()))
        obligations, advice = [], {}
        for name in sorted(name for name in names if name in failures or self._is_selected(name)):
            obligation = build_obligation(name, failures[name], self._edit, self._options, writer)
            obligations.append(obligation)
            if texts := list_advice(failures[name], obligation, self._edit):
                advice[obligation.id] = tuple(texts)
        if not (obligations or self._further_calls or self._weakenings):
            return None
        base_hash = self._base.model.content_hash
        weakenings = self._further_calls, self._weakenings
        return Rollout(base_hash, tuple(obligations), advice, tuple(notes), *weakenings)

    def _iter_weakenings(self) -> Iterator[ModelWeakening]:
        losses = *iter_work_losses(self._releases), *iter_unreached_work(self._releases)
        for name, reason, index, repair_targets, target in losses:
            loaded = self._edit if find_operation(self._edit.model, name) else self._base
            locations = loaded.locations[name]
            location = locations.operation if index is None else locations.steps[index]
            yield ModelWeakening(name, reason, location, repair_targets, target)
        for sender, field, receiver, target in iter_activated_steps(self._releases):
            reason = (
                f"its value of `{field}` now leads to another step of {receiver} on {target}, "
                "whose known finding would hide a second one"
            )
            location = self._edit.locations[sender].operation
            yield ModelWeakening(sender, reason, location, (), target, receiver)
        for key in (f"external {name}" for name in iter_unused_queries(self._releases)):
            reason = "it is new and `read_only`, which is trusted, but no step uses its answer"
            yield ModelWeakening(key, reason, self._edit.declaration_locations[key])

    def _iter_further_calls(self) -> Iterator[FurtherCalls]:
        calls = defaultdict[str, list[FurtherCall]](list)
        for call in iter_further_calls(self._releases):
            if is_selected(call.obligation_id, self._options.select) or self._is_selected(
                call.operation
            ):
                calls[call.obligation_id].append(call)
        for obligation_id, items in sorted(calls.items()):
            location = self._edit.locations[items[0].operation].steps[items[0].step_index]
            reasons = tuple(dict.fromkeys(call.reason for call in items))
            yield FurtherCalls(obligation_id, reasons, location)

    def _add_issues(
        self, failures: dict[str, Failures], reports: tuple[LazyReport, ...]
    ) -> list[str]:
        """Add the issues that neither release has alone to `failures`, and return the notes."""
        assert self.mixed is not None
        lists = list_differing_issues(reports, self._lowered, self._decode_obligation)
        issues, new_issues, old_issues = (*lists, [])[:3]
        releases, lowered = self._releases, self._lowered
        old = KnownIssues(old_issues, True, releases, lowered)
        new = KnownIssues(new_issues, False, releases, lowered)
        attributor = Attributor(releases, lowered, old, new)
        confirmer = Confirmer(releases, self.mixed.model)
        executed = {(issue.goal, issue.key) for issue in issues if issue.finding}
        notes: dict[object, str] = {}
        rekeyed = collect_rekeyed_externals(lowered.values())
        for issue in issues:
            is_repeated = issue.finding is None and (issue.goal, issue.key) in executed
            is_of_operation = find_operation(self.mixed.model, issue.operation) is not None
            if is_repeated or not is_of_operation or attributor.is_irrelevant(issue):
                continue
            subject = lowered[next(attributor.iter_involved(issue))].subject
            if known := attributor.find_earlier_form(issue):
                if (subject, known.family) not in notes:
                    notes[subject, known.family] = describe_note(subject, issue, known)
            elif not issue.finding:
                failures[subject].issues.append(issue)
            elif not is_collision_of_keys(issue, rekeyed):
                is_restated = old.find_repeated_send(issue) is not None
                if is_restated or confirmer.is_unconfirmed(issue, new.has_duplicate(issue)):
                    issue = issue._replace(finding=None, is_certain=False)
                failures[subject].issues.append(issue)
        for issue in iter_intent_issues(issues, reports[1:], releases):
            failures[lowered[next(attributor.iter_involved(issue))].subject].issues.append(issue)
        # What blocks an obligation adds nothing to an execution that violates it.
        failed_ids = {
            i.obligation.id for item in failures.values() for i in item.issues if i.finding
        }
        for item in failures.values():
            item.issues[:] = [
                i for i in item.issues if i.finding or i.obligation.id not in failed_ids
            ]
        return list(notes.values())

    def _is_selected(self, name: str) -> bool:
        requirements = (f"/{item}" for item in self._edit.model.get_operation(name).requirements)
        suffixes = (ROLLOUT_SUFFIX, *requirements)
        return any(is_selected(name + suffix, self._options.select) for suffix in suffixes)


def is_proven(rollout: Rollout | None) -> bool:
    return rollout is None or all(item.verdict == "proven" for item in rollout.obligations)


def is_final(rollout: Rollout) -> bool:
    """Tell whether another run would have the same result."""
    causes = (cause for item in rollout.obligations for cause in (item.cause, item.check_cause))
    return TRANSIENT_CAUSES.isdisjoint(causes)


def _iter_type_conflicts(unsupported: dict[str, list[str]]) -> Iterator[Hazard]:
    for name, subjects in unsupported.items():
        reason = f"The two releases give {subjects[0]} types that have no value in common."
        yield Hazard(name, reason, ADVICE["changed_type"])
