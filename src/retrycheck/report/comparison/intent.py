"""Compares the obligations and the declarations of externals and flows."""

import functools
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from typing import Any

import msgspec
from msgspec.structs import replace

from retrycheck.model.intent import ONCE_PER_STEP
from retrycheck.report.comparison.issues import (
    Issue,
    IssueChanges,
    compare_issues,
    list_base_issues,
)
from retrycheck.report.comparison.renames import Renames
from retrycheck.report.reading import LazyReport, get_operation_name
from retrycheck.schema.changes import Change
from retrycheck.schema.dates import is_extended
from retrycheck.schema.findings import FindingReport
from retrycheck.schema.intent import (
    EFFECT_REQUIREMENT,
    QUESTION_CAUSE,
    UNDECLARED_KIND,
    IntentStep,
    IntentSummary,
    get_effect_key,
)
from retrycheck.schema.options import is_selected
from retrycheck.schema.report import ObligationReport
from retrycheck.schema.summaries import OperationSummary

_Members = Mapping[str, Any]
_Obligations = Mapping[str, ObligationReport]
_StepName = tuple[str, int]
_NO_SUMMARY = IntentSummary(0)

# Each pass pairs the steps that agree in its result, and that no earlier pass has paired.
_Pass = Callable[[IntentStep], Hashable]
_UNEDITED_PASSES: tuple[_Pass, ...] = (
    lambda step: (step.operation, step.subject, step.key, step.values, step.counts),
    lambda step: (step.operation, step.subject, step.key, step.values),
)
_KEY_PASSES: tuple[_Pass, ...] = (
    *_UNEDITED_PASSES,
    lambda step: (step.operation, step.subject, step.key),
    lambda step: (step.subject, step.key),
)
_POSITION_PASSES: tuple[_Pass, ...] = (
    *_UNEDITED_PASSES,
    lambda step: (step.operation, step.subject, step.ordinal),
    lambda step: (step.subject, step.key, step.values),
)


class IntentComparer:
    """`old` and `new` hold the obligations that differ, by their identifiers in `report`."""

    def __init__(
        self,
        base: LazyReport,
        report: LazyReport,
        renames: Renames,
        old: _Obligations,
        new: _Obligations,
    ) -> None:
        self._base, self._report, self._renames = base, report, renames
        self._old, self._new = old, new

    def list_first_issues(self, new: ObligationReport) -> IssueChanges:
        """An earlier release asked about no call, so its summaries must tell which are new."""
        changes, key = compare_issues([], new), f"external {get_operation_name(new.id)}"

        def count_calls(report: LazyReport, name: str) -> int:
            summary = report.get_operation(name)
            return (key in summary.uses) + summary.repeated_externals.count(key) if summary else 0

        if (
            _is_question(new)
            and self._base.header.checker_version != self._report.header.checker_version
        ):
            is_same_model = self._report.header.has_model_of(self._base.header)
            names = (issue.key.target for issue in changes.new if issue.key and not is_same_model)
            grown = {
                name
                for name in names
                if count_calls(self._report, name)
                > count_calls(self._base, self._renames.operations.get(name, name))
            }
            changes.new = [
                issue for issue in changes.new if issue.key and issue.key.target in grown
            ]
        return changes

    def compare_issues(self, old: ObligationReport, new: ObligationReport) -> IssueChanges:
        """A question about a call is new unless the base has that call, with its key."""
        known = [
            issue._replace(goal=new.id) if issue.goal == old.id else issue
            for issue in list_base_issues(_remove_questions(old), new, self._renames)
        ]
        changes = compare_issues(known, _remove_questions(new), self._renames)
        if _is_question(old) and not self._list_new_calls(old, new):
            # A first declaration that stays unknown is no worse than none.
            changes.new = [issue for issue in changes.new if issue.is_disproof]
        changes.new += [
            Issue(new.id, "", finding.key)
            for finding in self._list_new_findings(old, new)
            if finding.acceptance is None
        ]
        return changes

    def iter_changes(
        self, improved_operations: Iterable[str], is_read: Callable[[str], bool]
    ) -> Iterator[Change]:
        """Yield the changes of declarations that no pair of obligations shows.

        `improved_operations` have lost a finding without an edit. `is_read` tells whether a
        selected operation uses a declaration.
        """
        for key, old in self._old.items():
            if old.intent and key not in self._new and not _is_question(old):
                causes = (f"{_describe_declaration(old)} was removed",)
                yield Change(old.id, "removed", True, old.verdict, None, causes, old.location)
        for key, new in self._new.items():
            flow = new.intent.flow if new.intent and key not in self._old else None
            if texts := tuple(_iter_new_acceptances({}, flow or {})):
                yield Change(key, "weakened", True, None, None, texts, new.location)
        summaries = filter(None, map(self._report.get_operation, improved_operations))
        settled_keys = functools.cache(lambda: {key for item in summaries for key in item.targets})
        globs = self._report.header.options.select
        for change in self._iter_effect_changes(settled_keys):
            if is_selected(change.id, globs) or is_read(
                f"external {get_operation_name(change.id)}"
            ):
                yield change

    def _iter_effect_changes(self, get_settled_keys: Callable[[], set[str]]) -> Iterator[Change]:
        for key in (key for key in self._report.declarations if key.startswith("external ")):
            name = key.partition(" ")[2]
            old_names = sorted(
                k.partition(" ")[2] for k in self._renames.replaced_keys.get(key, ())
            )
            encoded = self._report.declarations.get(get_effect_key(name))
            if not old_names and encoded == self._base.declarations.get(get_effect_key(name)):
                continue
            declaration = self._report.get_declaration(
                key if encoded is None else get_effect_key(name)
            )
            assert declaration is not None
            members, texts, is_first = declaration.members if encoded else {}, list[str](), True
            for old_name in old_names or [name]:
                old = self._base.get_declaration(get_effect_key(old_name))
                is_first &= not (old and old.members.get("once_per"))
                texts += _iter_effect_weakenings(old.members if old else {}, members)
            is_listed = is_first and members.get("once_per") == ONCE_PER_STEP
            if is_listed and self._has_new_call(key):
                texts.append("`once_per: step` is new, and is trusted for a new external or call")
            is_listed &= f"{name}/{EFFECT_REQUIREMENT}" in self._old or any(
                key in operation.targets for operation in self._renames.new.values()
            )
            if is_listed and key in get_settled_keys():
                texts.append("`once_per: step` is new, and removes a finding of a caller")
            if texts or is_listed:
                causes = tuple(dict.fromkeys(texts)) or ("`once_per: step` is new, and is trusted",)
                yield Change(
                    f"{name}/{EFFECT_REQUIREMENT}",
                    "weakened" if texts else "declared",
                    bool(texts),
                    None,
                    None,
                    causes,
                    declaration.location,
                )

    def _has_new_call(self, key: str) -> bool:
        """Tell whether the external `key` is new, or an operation has a further call of it."""
        renames = self._renames
        old_key = next((old for old, new in renames.new_keys.items() if new == key), key)
        if any(
            _count_calls(operation, key)
            > _count_calls(renames.old.get(renames.operations.get(name, "")), old_key)
            for name, operation in renames.new.items()
        ):
            return True
        # No step shows the rename of an external that has no call.
        removed_keys = self._base.declarations.keys() - self._report.declarations.keys()
        removed = filter(None, map(self._base.get_declaration, removed_keys - {*renames.new_keys}))
        is_renamed = any(item.members.get("once_per") == ONCE_PER_STEP for item in removed)
        return not (self._base.declares(old_key) or is_renamed)

    def iter_requirement_weakenings(
        self, old: ObligationReport, new: ObligationReport
    ) -> Iterator[str]:
        old_summary, summary = old.intent or _NO_SUMMARY, new.intent or _NO_SUMMARY
        for finding in self._list_new_findings(old, new):
            if finding.acceptance is not None:
                yield f"an entry of `accept` covers a new call in {finding.target}"
        if _is_question(old) or _is_question(new):
            return
        yield from _iter_flow_weakenings(old_summary.flow or {}, summary.flow or {})
        yield from self._iter_count_weakenings(old, new)
        for name, before, after in (
            ("inputs", old.bounds.inputs, new.bounds.inputs),
            ("faults", old_summary.fault_bound, summary.fault_bound),
        ):
            if after < before and new.rule is None:
                yield f"the bound `{name}` was lowered from {before} to {after}"
        for key in old_summary.roots:
            if (new_key := self._renames.new_keys.get(key, key)) in summary.closed_inputs:
                yield f"{new_key} is no longer a root; if others send it, add `open: true`"

    def _iter_count_weakenings(self, old: ObligationReport, new: ObligationReport) -> Iterator[str]:
        flow = (new.intent or _NO_SUMMARY).flow
        if flow is None and old.requirement.key != new.requirement.key:
            return
        pairs, removed, added = self._pair_steps(old, new, _POSITION_PASSES)
        for before, after in pairs:
            if before.counts != after.counts:
                yield f"what {_describe_step(after)} counts was edited"
        for step in (step for step in added if step.overrides_count):
            yield f"{_describe_step(step)} is new, and decides by its own `counts` what counts"
        if flow is not None:
            covered = {f"call: {name}" for name in flow.get("covers", ())}
            dropped = [_describe_step(step) for step in removed if step.counts]
            gained = [_describe_step(step) for step in added if step.subject not in covered]
            for text in dict.fromkeys((*dropped, *gained)):
                if text in dropped and text in gained:
                    yield f"{text} was replaced by another step that counts"
                else:
                    yield f"{text} {'no longer' if text in dropped else 'now'} counts"
        elif {step.counts for step in added} - {step.counts for step in removed} and removed:
            yield "a call was replaced by one that has other values for `once_per`"

    def _list_new_calls(self, old: ObligationReport, new: ObligationReport) -> list[IntentStep]:
        """A key that replaces an absent or a generated one makes no call new."""
        _, removed, added = self._pair_steps(old, new, _KEY_PASSES)
        repaired = [step for step in removed if not step.has_stable_key]
        return _pair_steps(repaired, added, [lambda step: (step.operation, step.subject)])[2]

    def _list_new_findings(
        self, old: ObligationReport, new: ObligationReport
    ) -> list[FindingReport]:
        if _is_question(old):
            names = {(step.operation, step.index) for step in self._list_new_calls(old, new)}
        else:
            asked = (_keep_asked_steps(obligation) for obligation in (old, new))
            names = {(step.operation, step.index) for step in self._list_new_calls(*asked)}
        accepted = {self._renames.rename_operation(f.target) for f in old.findings if f.acceptance}
        return [
            finding
            for finding in new.findings
            if _get_step_name(finding) in names
            or (finding.question and finding.acceptance is None and finding.target in accepted)
        ]

    def _pair_steps(
        self, old: ObligationReport, new: ObligationReport, passes: Sequence[_Pass]
    ) -> tuple[list[tuple[IntentStep, IntentStep]], list[IntentStep], list[IntentStep]]:
        steps = [self._rename_step(step) for step in (old.intent or _NO_SUMMARY).steps]
        return _pair_steps(steps, (new.intent or _NO_SUMMARY).steps, passes)

    def _rename_step(self, step: IntentStep) -> IntentStep:
        renames, name = self._renames, step.operation
        if name not in renames.old and not renames.new_keys:
            return step
        key, values, *counts = (
            renames.rename_references(name, named)
            for named in (step.key, step.values, *step.counts)
        )
        return replace(
            step,
            operation=renames.rename_operation(name),
            subject=renames.rename_subject(name, step.subject),
            key=key,
            values=values,
            counts=tuple(counts),
        )


def rename_intent_id(renames: Renames, old_id: str) -> str:
    name = get_operation_name(old_id)
    key = renames.new_keys.get(f"external {name}", f"external {name}")
    return key.partition(" ")[2] + old_id.removeprefix(name)


def _pair_steps(
    old: Sequence[IntentStep], new: Sequence[IntentStep], passes: Sequence[_Pass]
) -> tuple[list[tuple[IntentStep, IntentStep]], list[IntentStep], list[IntentStep]]:
    """Return the pairs, the steps that only `old` has, and those that only `new` has."""
    pairs, removed, added = [], list(old), list(new)
    for get_key in passes:
        candidates: dict[Hashable, list[IntentStep]] = {}
        for step in removed:
            candidates.setdefault(get_key(step), []).append(step)
        unpaired = []
        for step in added:
            if matches := candidates.get(get_key(step)):
                pairs.append((matches.pop(0), step))
            else:
                unpaired.append(step)
        removed, added = [step for steps in candidates.values() for step in steps], unpaired
    return pairs, removed, added


def _count_calls(operation: OperationSummary | None, key: str) -> int:
    return (key in operation.targets) + operation.repeated_externals.count(key) if operation else 0


def _is_question(obligation: ObligationReport) -> bool:
    return any(finding.kind == UNDECLARED_KIND for finding in obligation.findings)


def _remove_questions(obligation: ObligationReport) -> ObligationReport:
    """The verdict must not stand in for the findings, as it does in a report without any."""
    findings = tuple(finding for finding in obligation.findings if finding.question is None)
    verdict = "proven" if obligation.cause == QUESTION_CAUSE else obligation.verdict
    return replace(obligation, findings=findings, verdict=verdict)


def _get_step_name(finding: FindingReport) -> _StepName | None:
    return (finding.target, finding.question.index) if finding.question else None


def _keep_asked_steps(obligation: ObligationReport) -> ObligationReport:
    names, summary = set(map(_get_step_name, obligation.findings)), obligation.intent or _NO_SUMMARY
    steps = tuple(step for step in summary.steps if (step.operation, step.index) in names)
    return replace(obligation, intent=replace(summary, steps=steps))


def _describe_declaration(obligation: ObligationReport) -> str:
    return "the flow" if obligation.intent and obligation.intent.flow else "`once_per` by names"


def _describe_step(step: IntentStep) -> str:
    return f"`{step.subject}` in {step.operation}" if step.subject else step.operation


def _iter_effect_weakenings(old: _Members, new: _Members) -> Iterator[str]:
    before, after = old.get("once_per"), new.get("once_per")
    is_first_by_names = before == ONCE_PER_STEP and isinstance(after, list)
    if before is not None and before != after and not is_first_by_names:
        yield f"`once_per` changed from {_format_names(before)} to {_format_names(after)}"
    yield from _iter_new_acceptances(old, new)


def _format_names(once_per: list[str] | str | None) -> str:
    return f"[{', '.join(once_per)}]" if isinstance(once_per, list) else once_per or "none"


def _iter_new_acceptances(old: _Members, new: _Members) -> Iterator[str]:
    for item in new.get("acceptances", ()):
        ends = [
            known.get("expires", "")
            for known in old.get("acceptances", ())
            if known["target"] == item["target"] and known.get("kind") in (None, item.get("kind"))
        ]
        if all(is_extended(end, item.get("expires", "")) for end in ends):
            subject = "a later `expires`" if ends else "a new entry"
            yield f"`accept` has {subject} for {item['target']}"


def _iter_flow_weakenings(old: _Members, new: _Members) -> Iterator[str]:
    """A member without a rule counts whenever it changes, so a new member fails closed."""
    for name in {**old, **new}:
        if name in ("invariant", "final_state"):
            if not _has_conditions(new.get(name, ()), old.get(name, ())):
                yield f"a condition of `{name}` was removed or edited"
        elif name == "before":
            for counter, conditions in old.get(name, {}).items():
                if not _has_conditions(new.get(name, {}).get(counter, ()), conditions):
                    yield f"a condition of `before` for {counter} was removed or edited"
        elif name not in ("bounds", "acceptances") and old.get(name) != new.get(name):
            yield f"`{'assume' if name.startswith('assumed') else name}` was edited"
    yield from _iter_new_acceptances(old, new)


def _has_conditions(conditions: Sequence[object], required: Sequence[object]) -> bool:
    return set(map(msgspec.json.encode, conditions)) >= set(map(msgspec.json.encode, required))
