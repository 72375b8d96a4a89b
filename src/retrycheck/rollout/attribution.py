"""Tells the issues that only a deployment has from those that one release has alone."""

import functools
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple

from retrycheck.analysis.footprints import Channel
from retrycheck.model.properties import PROPERTIES
from retrycheck.model.steps import iter_steps
from retrycheck.rollout.issues import Issue, get_family
from retrycheck.rollout.lowering import LoweredOperation
from retrycheck.rollout.operations import BASE_SUFFIX, find_operation, map_work
from retrycheck.rollout.releases import Releases
from retrycheck.rollout.restated_losses import has_only_repaired_sends, list_repeated_targets
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.verdicts import TRANSIENT_CAUSES

# A check that ended for one of these causes can hide a finding that only its own input has.
_EARLY_END_CAUSES = frozenset(("limit", *TRANSIENT_CAUSES))
# A repeat with other values, or another key, is also a duplicate.
_IMPLIED_FAMILIES = {"duplicate": ("key-collision", "mixed-values")}
_REQUIREMENT_SUFFIXES = tuple(f"/{name}" for name in (*PROPERTIES, "absorbs_duplicates"))


class _Fault(NamedTuple):
    """`scope` is the operation, or for a race its service, since it shows in either party."""

    scope: str
    family: str
    target: str


# Each finding has its position among all.
_FindingIndex = defaultdict[str | None, list[tuple[int, _Fault, Issue]]]


class KnownIssues:
    """The issues of one release alone. It is the base if `is_old`."""

    def __init__(
        self,
        issues: Iterable[Issue],
        is_old: bool,
        releases: Releases,
        lowered: Mapping[str, LoweredOperation],
    ) -> None:
        self._is_old, self._lowered = is_old, lowered
        self._operations = {old: new for new, old in releases.base_names.items()} if is_old else {}
        self._targets = releases.target_names if is_old else {}
        self._causes = defaultdict[tuple[str, str], set[str]](set)
        self.findings = defaultdict[_Fault, list[Issue]](list)
        for issue in issues:
            operation = self._operations.get(issue.operation, issue.operation)
            if issue.cause is not None:
                goal = operation + issue.goal.removeprefix(issue.operation)
                self._causes[goal, issue.cause].add(issue.check_digest)
            for fault in _iter_faults(issue, self._operations, self._targets):
                for family in (fault.family, *_IMPLIED_FAMILIES.get(fault.family, ())):
                    self.findings[fault._replace(family=family)].append(issue)

    def has_cause(self, issue: Issue) -> bool:
        digests = self._causes.get((issue.goal, issue.cause or ""), ())
        if issue.cause in _EARLY_END_CAUSES:
            # A run that ended before its plan has no digests.
            return bool(issue.check_digest) and issue.check_digest in digests
        return bool(digests)

    def find_finding(self, issue: Issue) -> Issue | None:
        """Return a finding of the same family, on the same target and step."""
        candidates = (
            item for fault in _iter_faults(issue) for item in self.findings.get(fault, ())
        )
        return next((item for item in candidates if self._is_as_severe(item, issue)), None)

    def has_duplicate(self, issue: Issue) -> bool:
        """Tell whether this release repeats work on the target of `issue`."""
        faults = (fault._replace(family="duplicate") for fault in _iter_faults(issue))
        return any(fault in self.findings for fault in faults)

    def find_repeated_send(self, issue: Issue) -> Issue | None:
        """Return this release's duplicate on a target that the execution of `issue` repeats."""
        faults = (_Fault(issue.operation, "duplicate", t) for t in list_repeated_targets(issue))
        return next((item for fault in faults for item in self.findings.get(fault, ())), None)

    def _is_as_severe(self, known: Issue, issue: Issue) -> bool:
        if known.finding is None or issue.finding is None:
            return known.finding is not None or not issue.is_certain
        return (known.is_certain or not issue.is_certain) and self.has_same_step(known, issue)

    def has_same_step(self, known: Issue, issue: Issue) -> bool:
        if known.finding is None or issue.finding is None:
            return True
        # A duplicate after the retention of a key is much rarer than one after any retry.
        if _needs_expiry(known) and not _needs_expiry(issue):
            return False
        if issue.family == "race" and not self._share_operation(known, issue):
            return False
        known_step, step = (
            item.segments[-1].violation.step for item in (known.finding, issue.finding)
        )
        lowered = self._lowered.get(step.operation) if step else None
        if not (
            known.key and known.key.part and known_step and step and lowered and lowered.merged
        ):
            return True
        origin = lowered.merged.origins[step.index]
        return (origin.old_index if self._is_old else origin.new_index) in (None, known_step.index)

    def _share_operation(self, known: Issue, issue: Issue) -> bool:
        """Other operations can have an unrelated race on the same table."""
        known_names = {self._operations.get(name, name) for name in _iter_operations(known)}
        return any(
            name.removesuffix(BASE_SUFFIX) in known_names for name in _iter_operations(issue)
        )


def _iter_operations(issue: Issue) -> Iterator[str]:
    yield issue.operation
    for segment in issue.finding.segments if issue.finding else ():
        yield from (event.step.operation for event in segment.events if event.step)


def _needs_expiry(issue: Issue) -> bool:
    segments = issue.finding.segments if issue.finding else ()
    return any(event.kind == "forget" for segment in segments for event in segment.events)


def _iter_faults(
    issue: Issue, operations: Mapping[str, str] = {}, targets: Mapping[str, str] = {}
) -> Iterator[_Fault]:
    """A duplicate across operations is a fault of its sender, and of the receiver at its end."""
    locations = [(issue.operation, issue.key)] if issue.key else []
    for segment in issue.finding.segments[1:][-1:] if issue.finding else ():
        locations.append((segment.goal.operation, segment.violation.finding_key))
    for name, key in locations:
        name, family = operations.get(name, name), get_family(key.kind)
        target = operations.get(key.target) or targets.get(key.target, key.target)
        scope = get_service_name(name) if family == "race" else name
        yield _Fault(scope, family, target.removesuffix(BASE_SUFFIX))


def _memoize_for_blockers(find: Callable[[Issue], Issue | None]) -> Callable[[Issue], Issue | None]:
    """`find` reads only the goal and the key of an issue that has no execution."""
    results = dict[object, Issue | None]()

    def find_once(issue: Issue) -> Issue | None:
        if issue.finding is not None:
            return find(issue)
        if (key := (issue.goal, issue.key)) not in results:
            results[key] = find(issue)
        return results[key]

    return find_once


class Attributor:
    def __init__(
        self,
        releases: Releases,
        lowered: Mapping[str, LoweredOperation],
        old: KnownIssues,
        new: KnownIssues,
    ) -> None:
        self._releases, self._lowered, self._old, self._new = releases, lowered, old, new
        # A tangled model has thousands of issues, and as many known findings.
        self._list_fixed = functools.cache(self._list_fixed_forms)
        self._get_scopes = functools.cache(self._collect_scopes)
        self._get_targets = functools.cache(self._map_targets)
        self._get_optional_targets = functools.cache(self._collect_optional_targets)
        self._find_new_finding = _memoize_for_blockers(new.find_finding)
        self.find_earlier_form = _memoize_for_blockers(self._find_earlier_form)
        self._positions = defaultdict[str, list[tuple[int, str]]](list)
        for position, name in enumerate(lowered):
            self._positions[get_service_name(name)].append((position, name))

    def is_irrelevant(self, issue: Issue) -> bool:
        """Tell whether the gate judges `issue` without a deployment, or it is no fault."""
        if issue.key is None:
            return self._old.has_cause(issue) or self._new.has_cause(issue)
        return bool(self._find_new_finding(issue)) or self._is_unowed(issue)

    def _find_earlier_form(self, issue: Issue) -> Issue | None:
        """Return the finding of the base of which `issue` is another form."""
        forms = (known for fault in _iter_faults(issue) for known in self._list_fixed(fault))
        fixed = (known for known in forms if self._old.has_same_step(known, issue))
        return self._old.find_finding(issue) or next(fixed, None) or self._find_restated(issue)

    def _find_restated(self, issue: Issue) -> Issue | None:
        """Beside any other edit, the one execution of `issue` could hide a real loss."""
        known = self._old.find_repeated_send(issue)
        names = self.iter_involved(issue) if known else ()
        return known if all(has_only_repaired_sends(self._releases, n) for n in names) else None

    def _list_fixed_forms(self, fault: _Fault) -> list[Issue]:
        """Return the findings of the base whose fix can cause `fault`."""
        targets = self._collect_route_targets(fault)
        hazards, by_scope = self._fixed_findings
        forms = [
            (position, known)
            for target in targets
            for position, earlier, known in hazards.get(target, ())
            if fault.scope in self._get_scopes(earlier.scope)
        ]
        forms += (
            (position, known)
            for position, earlier, known in by_scope.get(fault.scope, ())
            if self._is_form_of(fault, earlier, known)
        )
        return [known for _, known in sorted(dict(forms).items())]

    @functools.cached_property
    def _fixed_findings(self) -> tuple[_FindingIndex, _FindingIndex]:
        """The hazards between operations by target, and the other findings by scope.

        A hazard names its sender, and its channel or the work at its end. The target of one on a
        field is its channel and its name.
        """
        hazards, by_scope = _FindingIndex(list), _FindingIndex(list)
        fixed = (item for item in self._old.findings.items() if item[0] not in self._new.findings)
        for position, (fault, known) in enumerate((f, k) for f, items in fixed for k in items):
            if known.finding is None and not known.goal.endswith(_REQUIREMENT_SUFFIXES):
                for target in (fault.target, fault.target.rpartition(" ")[0]):
                    hazards[target].append((position, fault, known))
            else:
                by_scope[fault.scope].append((position, fault, known))
        return hazards, by_scope

    def _is_form_of(self, fault: _Fault, earlier: _Fault, known: Issue) -> bool:
        """Tell whether the fix of `earlier`, the fault of `known`, is what causes `fault`."""
        if earlier.target == fault.target:
            # Only another key ends a collision.
            return earlier.family == fault.family or (
                fault.family == "duplicate" and known.family == "key-collision"
            )
        shared_targets = set.intersection(*self._get_targets(fault.scope))
        is_replaced = fault.target not in shared_targets or fault.family == "mixed-values"
        return known.family == fault.family and is_replaced and fault.family != "race"

    def _collect_route_targets(self, fault: _Fault) -> set[str | None]:
        operation = find_operation(self._releases.old, fault.scope)
        if operation is None or fault.family != "duplicate":
            return {fault.target}
        channels = (Channel(fault.target, is_topic) for is_topic in (True, False))
        receivers = (item for c in channels for item in self._releases.old_routes.list_receivers(c))
        work = {key.name for item in receivers for key in map_work(item, self._releases.old)}
        return {fault.target, operation.topic, operation.name, *work}

    def _collect_scopes(self, sender_name: str) -> set[str]:
        """Return the sender and the operations that it reaches in the base, with their services."""
        sender = find_operation(self._releases.old, sender_name)
        reached = self._releases.old_routes.collect_downstream(sender) if sender else set()
        return {sender_name, *reached, *map(get_service_name, (sender_name, *reached))}

    def iter_involved(self, issue: Issue) -> Iterator[str]:
        """Yield the lowered operations that can have caused `issue`, the most likely first.

        There is at least one, and a name can repeat.
        """
        names = [issue.operation]
        if segments := issue.finding.segments if issue.finding else ():
            steps = (event.step for segment in reversed(segments) for event in segment.events)
            names[:0] = [step.operation for step in [segments[-1].violation.step] if step]
            names += (step.operation for step in steps if step)
        names.append(issue.obligation.id.rpartition("/")[0])
        yield from filter(self._lowered.__contains__, names)
        services = set(map(get_service_name, names))
        peers = sorted(item for name in services for item in self._positions.get(name, ()))
        yield from (name for _, name in peers) if peers else self._lowered

    def _is_unowed(self, issue: Issue) -> bool:
        """Tell whether `issue` is the loss of something that one release never does.

        With the operation as its target, that is only the choice of the release.
        """
        if issue.key is None or issue.key.kind not in ("lost-work", "dropped-input"):
            return False
        if (target := issue.key.target) == issue.operation:
            return True
        # Another operation that gains or loses the target does not excuse the one that keeps it.
        step = issue.finding.segments[-1].violation.step if issue.finding else None
        if target in set.intersection(*self._get_targets((step or issue).operation)):
            return False
        involved = self.iter_involved(issue)
        return any(target in self._get_optional_targets(name) for name in involved)

    def _collect_optional_targets(self, name: str) -> set[str]:
        """Return the targets that only one release has, if the other has none of its own.

        A further step that undoes work is owed once that work is done.
        """
        old, new = self._get_targets(name)
        merged = self._lowered[name].merged
        further = iter_steps(merged.old_steps + merged.new_steps) if merged else ()
        if (old - new and new - old) or any(getattr(step, "compensates", ()) for step in further):
            return set()
        return old ^ new

    def _map_targets(self, name: str) -> list[set[str]]:
        models = self._releases.old, self._releases.new
        return [{key.name for key in map_work(find_operation(m, name), m)} for m in models]
