"""Finds the steps that an edit adds or exposes behind a finding that the base already has.

Steps are paired by their values, conditions and keys. An edited step that none of these identifies
is compared with each step that it may have been. A step is reported if it is new, or if one of
these changes other than by a rename: its protections, its expressions, the types of its fields, a
step on which it depends, the declarations of their externals and tables, or a write to its guard.
For every kind but `duplicate-work`, so is a change of the conditions and handlers by which an
attempt can skip it. Under `atomic`, a loss can hide that of any other step.

The step that the base's execution cites is known to be faulty, so it may get other values. It is
reported only if it loses a protection, starts to increment, or gets a weaker guard.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import chain, repeat

from msgspec.structs import replace

from retrycheck.report.comparison.renames import Renames
from retrycheck.report.comparison.step_pairs import iter_possible_pairs
from retrycheck.report.reading import EncodedInputs, LazyReport, decode_steps, get_operation_name
from retrycheck.report.shared_definitions import expand_definitions
from retrycheck.schema.findings import FindingReport, FindingStep
from retrycheck.schema.goals import FindingKey
from retrycheck.schema.locations import Location
from retrycheck.schema.report import ObligationReport
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.steps import NamedDigest, StepSignature

_EXEMPT_SEND_CAUSE = "a repeat under a new identity, which `bookkeeping` or an opt-out excuses,"
UNCHECKED_SEND_CAUSE = "a repeat under a new identity, which is accepted or not fully checked,"
HAZARD_CAUSE = (
    "a new or edited step takes part in a fault between operations, whose finding would hide a "
    "second one"
)


def iter_hidden_steps(
    old_goal: str,
    base_findings: Sequence[FindingReport],
    current_findings: Sequence[FindingReport],
    renames: Renames,
) -> Iterator[str]:
    """Yield a phrase for each step in which a second bug would not be a new finding."""
    old_name, goal = get_operation_name(old_goal), renames.rename_goal(old_goal)
    findings = {renames.qualify_finding(goal, f.key): f for f in current_findings}
    old_findings = _group_base_findings(old_goal, base_findings, renames)
    for key, finding in findings.items():
        if key not in old_findings:
            continue
        old = old_findings[key][0]
        if _is_replaced_provider(old_name, old, finding, renames):
            yield (
                f"{finding.target} replaces {old.target} and gets other values, so the known "
                f"{finding.kind} may be another one"
            )
        old_steps = _rename_steps(old_name, old.steps, renames)
        new_steps = expand_definitions(finding.steps)
        if len(old_steps) == 1 and not (old.segments and old.segments[0].violation.step):
            # The finding cites no step, but only this one can have caused it.
            old_steps = [replace(old_steps[0], definitions=())]
        steps = _list_uncovered_steps(old_steps, new_steps) if len(new_steps) > 1 else []
        partners = _map_partners(old_name, old, finding, renames)
        steps += _iter_exposed_steps(old_steps, new_steps, partners)
        for location in dict.fromkeys(step.location for step in steps):
            yield (
                f"the step at {location.file}:{location.line} is new, edited or less protected, "
                f"and the known {finding.kind} on {finding.target} would hide a second one that it "
                "causes"
            )


def iter_new_assumptions(
    base: ObligationReport, current: ObligationReport, renames: Renames
) -> Iterator[str]:
    """Yield a phrase if a new or edited step rests on a dependency that is known to fail."""
    if base.assuming_steps is not None and base.check_digest != current.check_digest:
        rename_digest = partial(renames.rename_references, get_operation_name(base.id))
        known = _count_digests(map(rename_digest, base.assuming_steps), base.assuming_step_counts)
        if _count_digests(current.assuming_steps or (), current.assuming_step_counts) - known:
            yield (
                "a new or edited step relies on a dependency that is not proven, so the check "
                "cannot show a bug that this causes"
            )


def _count_digests(digests: Iterable[NamedDigest], counts: Iterable[int]) -> Counter[NamedDigest]:
    """A digest beyond the end of `counts` counts once. Renames can make two digests equal."""
    totals = Counter[NamedDigest]()
    for digest, count in zip(digests, chain(counts, repeat(1)), strict=False):
        totals[digest] += count
    return totals


def iter_exposed_work(
    base: LazyReport,
    report: LazyReport,
    renames: Renames,
    is_edited: Callable[[str], bool],
    is_base_complete: bool,
    has_fault: bool,
) -> Iterator[tuple[str, str, Location]]:
    """Yield the operation, a phrase and the position of each step that a known duplicate repeats.

    The steps that it already repeated in `base` are left out. `is_edited` takes an operation.
    Without `is_base_complete`, `base` may lack a duplicate that its model has. With `has_fault`,
    `report` lists the inputs behind a check that ended early. The comparison is then incomplete,
    or the run has compared those inputs with a base that lists them too (`undecided_steps`).
    """
    is_same_release = base.header.checker_version == report.header.checker_version
    if report.header.has_model_of(base.header):
        return
    for old_inputs, inputs, cause in (
        (base.exposed_steps, report.exposed_steps, "a sender's known duplicate-work"),
        (base.unchecked_steps, report.unchecked_steps, UNCHECKED_SEND_CAUSE),
    ):
        old_keys = {renames.new_keys.get(key, key) for key in old_inputs}
        for key, name, location in _iter_reached_steps(old_inputs, inputs, renames):
            is_unchecked = cause == UNCHECKED_SEND_CAUSE
            # The duplicate of another input is a change of its own, if the base can tell.
            is_unlisted = key not in old_keys and (is_same_release or is_unchecked)
            if is_unlisted and ((is_same_release and is_base_complete) or not is_edited(name)):
                continue
            if is_unlisted and is_unchecked and has_fault:
                continue
            if not (is_unchecked and _has_open_check(report, name)):
                yield name, _describe_exposure(key, location, cause), location


def iter_exempt_repeats(
    base: LazyReport, report: LazyReport, renames: Renames
) -> Iterator[tuple[str, str, Location]]:
    """Like `iter_exposed_work`, for the repeats that a mark or an opt-out excuses."""
    inputs = {} if report.header.has_model_of(base.header) else report.exempt_steps
    for key, name, location in _iter_reached_steps(base.exempt_steps, inputs, renames):
        yield name, _describe_exposure(key, location, _EXEMPT_SEND_CAUSE), location


def _describe_exposure(key: str, location: Location, cause: str) -> str:
    return (
        f"the step at {location.file}:{location.line} is new or less protected, and {cause} "
        f"reaches it through {key}"
    )


def _has_open_check(report: LazyReport, name: str) -> bool:
    """Return whether any edit of the operation `name` fails the gate by its idempotency."""
    obligation = report.find_obligations(name).get(f"{name}/idempotency")
    return obligation is not None and obligation.check_cause is not None


def _iter_reached_steps(
    old_inputs: EncodedInputs, inputs: EncodedInputs, renames: Renames
) -> Iterator[tuple[str, str, Location]]:
    old_inputs = {renames.new_keys.get(key, key): each for key, each in old_inputs.items()}
    for key, receivers in inputs.items():
        for name, encoded in receivers.items():
            old_name = renames.operations.get(name, name)
            old_encoded = old_inputs.get(key, {}).get(old_name)
            # Each step covers itself, unless a rename applies to it.
            if old_encoded == encoded and name not in renames.new:
                continue
            stored = () if old_encoded is None else decode_steps(old_encoded)
            steps = expand_definitions(decode_steps(encoded))
            if name in renames.new:
                old_steps = _rename_steps(old_name, stored, renames)
            else:
                old_steps = expand_definitions(stored)
            # The only step on a target may change its values.
            values = tuple(digest for old in old_steps for digest in old.protections)
            relaxed = [replace(s, protections=values) if s.index is None else s for s in steps]
            for step in _list_uncovered_steps(old_steps, relaxed):
                yield key, name, step.location


def iter_opted_out_steps(renames: Renames, name: str) -> Iterator[str]:
    """Yield a phrase for each step that may newly repeat under an opt-out that the base has."""
    old_name = renames.operations[name]
    old, new = renames.old[old_name], renames.new[name]
    # An earlier release has no `opted_out_steps`, so any edit of the steps counts.
    if "idempotency" in old.opt_outs and (
        old.opted_out_steps is not None or old.shape != new.shape
    ):
        old_steps = _rename_steps(old_name, old.opted_out_steps or (), renames)
        for step in _list_uncovered_steps(old_steps, new.opted_out_steps or ()):
            yield (
                f"the step at {step.location.file}:{step.location.line} is new or less protected, "
                "and the opt-out of idempotency would hide a duplicate that it causes"
            )


def has_new_hazard_step(base: LazyReport, report: LazyReport, renames: Renames, name: str) -> bool:
    """Return whether a new or edited step of `name` takes part in a fault between operations."""
    old_name = renames.operations.get(name, "")
    old = _count_hazard_digests(base, old_name) if old_name else Counter()
    known = _count_digests(map(partial(renames.rename_references, old_name), old), old.values())
    return bool(_count_hazard_digests(report, name) - known)


def _count_hazard_digests(report: LazyReport, name: str) -> Counter[NamedDigest]:
    (service,) = report.list_services([get_service_name(name)])
    return Counter(dict(service.hazard_steps.get(name, ())))


def collect_moved_findings(
    base: ObligationReport, current: ObligationReport, renames: Renames
) -> set[FindingKey]:
    """Return the `duplicate-work` of each call that had none, or only a possible one, in `base`."""
    old_name, keys = get_operation_name(base.id), set()
    old_findings = _group_base_findings(base.id, base.findings, renames)
    for finding in current.findings if base.check_digest != current.check_digest else ():
        group = old_findings.get(renames.qualify_finding(current.id, finding.key))
        index = _find_cited_index(current, finding)
        is_call = any(
            s.index == index and s.subject.startswith("call: ") for s in finding.step_signatures
        )
        if group and is_call and finding.kind == "duplicate-work":
            known_indexes = {
                _find_cited_index(base, old)
                for old in group
                if old.semantics in ("must", finding.semantics)
            }
            partners = _map_partners(old_name, group[0], finding, renames)[index]
            if partners and known_indexes.isdisjoint((*partners, None)):
                keys.add(finding.key)
    return keys


def _is_replaced_provider(
    old_name: str, old: FindingReport, finding: FindingReport, renames: Renames
) -> bool:
    """The shape of the steps, which tells a rename, has neither fields nor string literals."""
    if old.target == finding.target or not old.step_signatures:
        return False
    old_steps = [renames.rename_signature(old_name, step) for step in old.step_signatures]
    old_values, values = (
        {step.values for step in steps if step.subject == f"call: {finding.target}"}
        for steps in (old_steps, finding.step_signatures)
    )
    return old_values != values


def _group_base_findings(
    old_goal: str, findings: Sequence[FindingReport], renames: Renames
) -> dict[FindingKey, list[FindingReport]]:
    """The findings of one group have the same steps."""
    groups: dict[FindingKey, list[FindingReport]] = {}
    for finding in findings:
        groups.setdefault(renames.rename_finding(old_goal, finding.key), []).append(finding)
    return groups


def _find_cited_index(obligation: ObligationReport, finding: FindingReport) -> int | None:
    """Return the index of the signature of the step that violates in the finding's execution."""
    step = finding.segments[0].violation.step if finding.segments else None
    location = step and obligation.step_locations.get(f"{step.operation}#{step.index}")
    return next(
        (finding_step.index for finding_step in finding.steps if finding_step.location == location),
        None,
    )


def _map_partners(
    old_name: str, old: FindingReport, finding: FindingReport, renames: Renames
) -> defaultdict[int | None, list[int]]:
    """Map the index of each step to the indexes of the steps of the base that it may have been."""

    def erase_kind(step: StepSignature) -> StepSignature:
        """An edit can turn one statement into another, and a rename reorder its values."""
        values = NamedDigest(step.values.digest, tuple(sorted(step.values.references)))
        return replace(step, subject=step.subject.rpartition(": ")[2], values=values)

    old_steps = (renames.rename_signature(old_name, step) for step in old.step_signatures)
    partners = defaultdict[int | None, list[int]](list)
    for old_step, step in iter_possible_pairs(
        map(erase_kind, old_steps), map(erase_kind, finding.step_signatures), can_change_target=True
    ):
        partners[step.index].append(old_step.index)
    return partners


def _rename_steps(
    old_name: str, steps: Iterable[FindingStep], renames: Renames
) -> list[FindingStep]:
    """Also expand their definitions, each of which is then renamed only once."""
    return expand_definitions(_rename_step(old_name, step, renames) for step in steps)


def _rename_step(old_name: str, step: FindingStep, renames: Renames) -> FindingStep:
    named, definitions = (
        tuple(renames.rename_references(old_name, digest) for digest in digests)
        for digests in (step.named_protections, step.definitions)
    )
    return replace(step, named_protections=named, definitions=definitions)


def _covers_step(old: FindingStep, step: FindingStep) -> bool:
    return _collect_required(old) <= _collect_protections(step)


def _collect_required(old: FindingStep) -> frozenset[NamedDigest]:
    """The cited step violates already, so only its `definitions` must stay."""
    return frozenset(old.definitions) if old.is_cited else _collect_protections(old)


def _collect_protections(step: FindingStep) -> frozenset[NamedDigest]:
    digests = map(NamedDigest, step.protections)
    return frozenset((*digests, *step.named_protections, *step.definitions))


def _iter_exposed_steps(
    old_steps: Sequence[FindingStep],
    steps: Sequence[FindingStep],
    partners: defaultdict[int | None, list[int]],
) -> Iterator[FindingStep]:
    """Yield the `steps` that may have been safer. One that `old_steps` lacks could not violate."""
    old_steps_by_index = {old.index: old for old in old_steps}
    for step in steps:
        candidates = map(old_steps_by_index.get, partners[step.index])
        if not all(old and _covers_step(old, step) for old in candidates):
            yield step


def _list_uncovered_steps(
    old_steps: Sequence[FindingStep], steps: Sequence[FindingStep]
) -> list[FindingStep]:
    """Return the `steps` that a maximum matching with `old_steps` leaves over."""
    partners: dict[int, int] = {}
    required, protections = (
        list(map(_collect_required, old_steps)),
        list(map(_collect_protections, steps)),
    )

    def match_step(position: int, visited: set[int]) -> bool:
        candidates = [i for i, digests in enumerate(required) if digests <= protections[position]]
        for index in sorted(candidates, key=partners.__contains__):
            if index not in visited:
                visited.add(index)
                if index not in partners or match_step(partners[index], visited):
                    partners[index] = position
                    return True
        return False

    # The unchanged steps go first, so that the edited ones are left over.
    known = set(map(_collect_protections, old_steps))
    positions = sorted(range(len(steps)), key=lambda position: protections[position] not in known)
    return [steps[position] for position in positions if not match_step(position, set())]
