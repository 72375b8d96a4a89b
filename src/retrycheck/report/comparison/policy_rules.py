"""Finds the tiers that a change concerns, and the edits that break a policy or lower a tier.

Only the services whose summaries differ are decoded, unless a shared declaration has a regression.
"""

import datetime
import math
from collections.abc import Iterable, Iterator
from functools import cached_property
from typing import NamedTuple

import msgspec

from retrycheck.report.comparison.exempt_work import list_written_keys
from retrycheck.report.comparison.harmed_operations import HarmFinder
from retrycheck.report.comparison.renames import Renames
from retrycheck.report.reading import LazyReport
from retrycheck.schema.dates import is_extended
from retrycheck.schema.intent import (
    EFFECT_REQUIREMENT,
    FLOW_REQUIREMENT,
    get_effect_key,
    is_intent_id,
)
from retrycheck.schema.locations import Location
from retrycheck.schema.policy import RunPolicy
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.summaries import OperationSummary, ServiceSummary

NO_LOCATION = Location("", 1, 1)
_TABLE_RULES = frozenset({"invariant", "transitions", "final_state"})


class PolicyFinding(NamedTuple):
    """Only the approvers of `tiers` can allow it, and nobody if that is `None`."""

    id: str
    text: str
    location: Location
    tiers: frozenset[str] | None = None


class _Entry(msgspec.Struct):
    """What the policy reads of an entry of `accept`."""

    target: str
    kind: str | None = None
    expires: str = ""
    requirement: str = ""

    def covers(self, other: "_Entry") -> bool:
        """An entry that the base has may stay, so that a policy can start in a running project."""
        return (
            (self.requirement, self.target) == (other.requirement, other.target)
            and self.kind in (None, other.kind)
            and not is_extended(self.expires, other.expires)
        )


class PolicyRules:
    def __init__(self, base: LazyReport, report: LazyReport, run: RunPolicy) -> None:
        self._base, self._report, self._policy = base, report, run.policy
        self.harm = HarmFinder(base, report)
        self._date = datetime.date.fromisoformat(run.date)
        old, new = base.encoded_services, report.encoded_services
        names = sorted(name for name in old.keys() | new.keys() if old.get(name) != new.get(name))
        self._old = {name: item for name in names if (item := base.get_service(name))}
        self._new = {name: item for name in names if (item := report.get_service(name))}

    def collect_tiers(self, change_id: str, harmed_names: Iterable[str] = ()) -> frozenset[str]:
        """Return those of a change's subject, of the edited services and of `harmed_names`."""
        names = self._find_subject_services(change_id)
        if names is None:
            return frozenset(self._policy.tiers or [""])
        names = names.union(self._edited_services, map(get_service_name, harmed_names))
        return self._collect_service_tiers(names) or frozenset([""])

    def iter_findings(self, changed_ids: Iterable[str]) -> Iterator[PolicyFinding]:
        for name, service in self._new.items():
            yield from self._iter_tier_changes(name, service)
            tiers = self._collect_service_tiers([name])
            for key, operation in service.operations.items():
                yield from self._iter_operation_findings(key, operation, tiers)
        for change_id in sorted(set(changed_ids)):
            yield from self._iter_dropped_requirement(change_id)
        yield from self._iter_intent_findings()
        yield from self._iter_taken_names()

    def _iter_taken_names(self) -> Iterator[PolicyFinding]:
        """A copy of what the base declares is no finding, as it never replaces the declaration."""
        owners, declared = self._policy.owners, list[tuple[str, str, Location]]()
        for kind, names in (("topic", owners.topics), ("external", owners.externals)):
            for key, owner in ((f"{kind} {name}", owner) for name, owner in names.items()):
                if not self._base.declares(key) and (item := self._report.get_declaration(key)):
                    declared.append((key, owner, item.location))
        for name in sorted(owners.services.keys() & self._new.keys() - self._old.keys()):
            locations = filter(None, (o.location for o in self._new[name].operations.values()))
            declared += ((f"service {name}", owners.services[name], item) for item in locations)
        for key, owner, location in declared:
            if not location.file.startswith(f"{owner}/"):
                yield PolicyFinding(key, f"the name belongs to the component {owner}", location)

    @cached_property
    def _edited_services(self) -> set[str]:
        old, new = ({n: s.digests for n, s in side.items()} for side in (self._old, self._new))
        return {name for name in old.keys() | new.keys() if old.get(name) != new.get(name)}

    @cached_property
    def _old_names(self) -> dict[str, str]:
        return Renames(self._base, self._report).operations

    @cached_property
    def _vacated_tiers(self) -> set[str]:
        """Those that lose an operation, which a rename could take to another service."""
        return {
            self._policy.resolve_tier(service.tier)
            for service in self._old.values()
            if any(self._report.get_operation(name) is None for name in service.operations)
        }

    def _collect_service_tiers(self, names: Iterable[str]) -> frozenset[str]:
        names, reports = list(names), (self._base, self._report)
        for report in reports:
            report.load_services(names)
        services = (report.get_service(name) for report in reports for name in names)
        return frozenset(self._policy.resolve_tier(item.tier) for item in services if item)

    def _find_subject_services(self, change_id: str) -> set[str] | None:
        """Return `None` for a subject that can concern any service."""
        reports = (self._base, self._report)
        kind, _, name = change_id.partition(" ")
        subject, _, requirement = change_id.rpartition("/")
        keys = {change_id} if kind in ("topic", "external") else set()
        keys |= {f"external {name}"} if change_id == get_effect_key(name) else set()
        keys |= {f"external {subject}"} if requirement == EFFECT_REQUIREMENT else set()
        operations = [change_id, name] if kind in ("table", "request") else [change_id]
        if is_intent_id(change_id) and requirement == FLOW_REQUIREMENT:
            flows = (report.find_obligations(subject).get(change_id) for report in reports)
            intents = (flow.intent for flow in flows if flow and flow.intent)
            operations = [step.operation for intent in intents for step in intent.steps]
        elif not keys and "." not in change_id:
            return None
        for report in reports if keys else ():
            outlines = report.model_outline.operations.items()
            operations += (key for key, item in outlines if not keys.isdisjoint(item.targets))
        return set(map(get_service_name, operations))

    def _iter_tier_changes(self, name: str, service: ServiceSummary) -> Iterator[PolicyFinding]:
        policy, old = self._policy, self._old.get(name)
        operations = service.operations.values()
        location = next((item.location for item in operations if item.location), NO_LOCATION)
        is_unknown = service.tier and policy.tiers and service.tier not in policy.tiers
        if is_unknown and (old is None or old.tier != service.tier):
            text = f"the policy has no tier {service.tier}; it has {', '.join(policy.tiers)}"
            yield PolicyFinding(f"service {name}", text, location)
        known_names = old.operations.keys() if old else set()
        earlier = set(self._vacated_tiers if service.operations.keys() - known_names else ())
        earlier |= self._collect_service_tiers([name] if old else self._list_siblings(location))
        tier = policy.resolve_tier(service.tier)
        if higher := frozenset(other for other in earlier if policy.is_lower(tier, other)):
            text = (
                f"{f'its tier {tier}' if tier else 'a service without a tier'} has weaker rules "
                f"than {', '.join(sorted(filter(None, higher))) or 'the default'}, which "
                f"{'it or one of its operations had' if old else 'its component has'}"
            )
            yield PolicyFinding(f"service {name}", text, location, higher)

    def _list_siblings(self, location: Location) -> set[str]:
        """Return the services that the component of `location` has in the base."""
        prefix = f"{location.file.partition('/')[0]}/"
        return {
            get_service_name(name)
            for name, item in self._base.model_outline.operations.items()
            if item.location and item.location.file.startswith(prefix)
        }

    def _iter_operation_findings(
        self, name: str, operation: OperationSummary, tiers: frozenset[str]
    ) -> Iterator[PolicyFinding]:
        if not (operation.opt_outs or operation.acceptances):
            return
        old_name = name if self._base.get_operation(name) else self._old_names.get(name, name)
        old = self._base.get_operation(old_name)
        # What the base tolerated under one tier is new under another.
        old_service = self._base.get_service(get_service_name(old_name))
        old_tier = self._policy.resolve_tier(old_service.tier if old_service else "")
        gained = tiers - {old_tier}
        for requirement in operation.opt_outs:
            is_known = old is not None and requirement in old.opt_outs
            checked_tiers = gained if is_known else tiers
            yield from self._iter_requiring_tier(
                name, requirement, checked_tiers, operation.location
            )
        old_days = self._policy.get_max_days(old_tier)
        is_stricter = any(self._policy.get_max_days(tier) < old_days for tier in gained)
        known_entries = old.acceptances if old and not is_stricter else ()
        known = msgspec.convert(known_entries, list[_Entry], from_attributes=True)
        for entry in operation.acceptances:
            new = msgspec.convert(entry, _Entry, from_attributes=True)
            if not any(other.covers(new) for other in known):
                receivers = self.harm.collect_receivers(name, {entry.target})
                harmed_tiers = tiers | self._collect_service_tiers(map(get_service_name, receivers))
                yield from self._iter_long_acceptance(name, new, harmed_tiers, entry.location)

    def _iter_dropped_requirement(self, obligation_id: str) -> Iterator[PolicyFinding]:
        """A default requirement ends with its work, but `invariants` with the rules of a table."""
        name, _, requirement = obligation_id.rpartition("/")
        if is_intent_id(obligation_id):
            return
        old = self._base.find_obligations(name).get(obligation_id)
        if old is None or (old.requirement.is_default and requirement != "invariants"):
            return
        new_name = next((new for new, known in self._old_names.items() if known == name), name)
        operation = self._report.get_operation(new_name)
        if (
            operation is not None
            and requirement not in operation.opt_outs
            and not (old.requirement.is_default and self._has_left_table(name, operation))
            and f"{new_name}/{requirement}" not in self._report.find_obligations(new_name)
        ):
            tiers = self._collect_service_tiers(map(get_service_name, (name, new_name)))
            yield from self._iter_requiring_tier(new_name, requirement, tiers, operation.location)

    def _has_left_table(self, old_name: str, operation: OperationSummary) -> bool:
        """Tell whether `operation` no longer writes a table that still has rules."""
        old = self._base.get_operation(old_name)
        written = set(list_written_keys(old) if old else ()) - set(list_written_keys(operation))
        declarations = filter(None, map(self._report.get_declaration, written))
        return any(item.members.keys() & _TABLE_RULES for item in declarations)

    def _iter_requiring_tier(
        self, name: str, requirement: str, tiers: frozenset[str], location: Location | None
    ) -> Iterator[PolicyFinding]:
        for tier in [t for t in sorted(tiers) if requirement in self._policy.get_requirements(t)][
            :1
        ]:
            text = f"the tier {tier} requires {requirement}"
            yield PolicyFinding(name, text, location or NO_LOCATION)

    def _iter_intent_findings(self) -> Iterator[PolicyFinding]:
        old, new = map(_map_intent_entries, (self._base, self._report))
        for obligation_id, (entries, location) in new.items():
            known = old.get(obligation_id, ([], None))[0]
            for entry in (e for e in entries if not any(other.covers(e) for other in known)):
                tiers = self.collect_tiers(obligation_id)
                yield from self._iter_long_acceptance(obligation_id, entry, tiers, location)

    def _iter_long_acceptance(
        self, subject: str, entry: _Entry, tiers: frozenset[str], location: Location
    ) -> Iterator[PolicyFinding]:
        if (day_count := min(map(self._policy.get_max_days, tiers))) == math.inf:
            return
        last_date = (self._date + datetime.timedelta(day_count)).isoformat()
        if is_extended(last_date, entry.expires):
            text = f"the `accept` on {entry.target} needs an `expires` of {last_date} or earlier"
            yield PolicyFinding(subject, text, location)


def _map_intent_entries(report: LazyReport) -> dict[str, tuple[list[_Entry], Location]]:
    """Return the entries of the externals, and of the flows that `report` holds, by obligation."""
    found, prefix = {}, get_effect_key("")
    for key, encoded in report.declarations.items():
        has_entries = key.startswith(prefix) and b'"acceptances"' in bytes(encoded)
        if has_entries and (effect := report.get_declaration(key)):
            obligation_id = f"{key.removeprefix(prefix)}/{EFFECT_REQUIREMENT}"
            found[obligation_id] = effect.members.get("acceptances", ()), effect.location
    # The identifier is the first member of an obligation.
    marker = f'/{FLOW_REQUIREMENT}"'.encode()
    flows = (raw for raw in report.encoded_obligations if marker in bytes(memoryview(raw)[:2048]))
    for flow in report.decode_obligations(flows).values():
        if flow.intent and flow.intent.flow:
            found[flow.id] = flow.intent.flow.get("acceptances", ()), flow.location
    return {key: (msgspec.convert(items, list[_Entry]), at) for key, (items, at) in found.items()}
