"""Lists the steps in which a finding can hide a second bug.

A check reports one execution for each kind and target, and then ignores that kind on every step
with that target. A comparison must so tell from the model alone whether an edit may have added a
second bug: in one of these steps, or in a write or a runtime fact that their protections rest on.
"""

import functools
from collections.abc import Hashable, Iterator, Mapping
from typing import Any

import msgspec
from msgspec.structs import astuple, replace

from retrycheck.analysis.nullability import collect_nullable_fields
from retrycheck.model.declarations import External, Operation, Table
from retrycheck.model.expressions import Constant, InputField
from retrycheck.model.facts import DELIVERIES, get_definition
from retrycheck.model.locations import OperationLocations
from retrycheck.model.steps import (
    Call,
    Fail,
    Insert,
    Lock,
    Publish,
    Return,
    Step,
    Update,
    Write,
    get_step_target,
    iter_steps,
)
from retrycheck.report.chunks import encode_once
from retrycheck.report.digests import compute_short_digest, erase_identifiers
from retrycheck.report.located_steps import NO_LOCATION, EncodedStep, encode_step
from retrycheck.report.protections import ProtectionFinder
from retrycheck.report.references import get_input_key
from retrycheck.report.shared_definitions import share_definitions
from retrycheck.report.step_definitions import DefinitionFinder
from retrycheck.report.step_relations import RelationFinder
from retrycheck.report.step_signatures import list_signatures
from retrycheck.schema.facts import KeyFields
from retrycheck.schema.findings import FindingReport, FindingStep
from retrycheck.schema.goals import StepReference
from retrycheck.schema.locations import Location
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.steps import NamedDigest, StepSignature
from retrycheck.schema.values import compute_digest
from retrycheck.slices.facts import is_replay_path
from retrycheck.slices.slices import Slice

# The steps of the kinds whose target is the operation.
_OPERATION_STEP_TYPES: dict[str, type[Step]] = {
    "result-differs": Return,
    "never-completes": Fail,
    "always-fails": Fail,
    "deadlock": Lock,
}
_LOSS_KINDS = ("lost-work", "dropped-input")
_MAX_MEMO_SIZE = 6

# For each step of each operation, the first step with its position.
_Positions = dict[str, list[StepReference]]


def attach_steps(
    findings: tuple[FindingReport, ...],
    slice_: Slice,
    locations: Mapping[str, OperationLocations],
    memo: dict[Hashable, Any],
) -> tuple[FindingReport, ...]:
    """Return the findings of the check of `slice_` with their steps. `memo` is for that slice."""
    cited = [finding.segments[0].violation.step for finding in findings]
    names = [member.name for member in (slice_.operation, *slice_.peers)]
    first_steps = dict[Location, StepReference]()
    positions = {
        name: [
            first_steps.setdefault(location, StepReference(name, index))
            for index, location in enumerate(locations[name].steps)
        ]
        for name in dict.fromkeys((*names, *(step.operation for step in cited if step)))
    }
    subjects = [(finding.kind, finding.target, finding.key) for finding in findings]
    if (key := compute_digest((subjects, cited, positions))) not in memo:
        if len(memo) > _MAX_MEMO_SIZE:
            memo.clear()
        lister = _FindingStepLister(slice_, positions)
        memo[key] = [lister.describe_finding(finding, findings) for finding in findings]
    return tuple(
        replace(
            finding,
            steps=tuple(msgspec.Raw(step.encode(locations)) for step in steps),
            step_signatures=signatures,
        )
        for finding, (steps, signatures) in zip(findings, memo[key], strict=True)
    )


class _FindingStepLister:
    def __init__(self, slice_: Slice, positions: _Positions) -> None:
        self._slice, self._positions = slice_, positions
        self._finders: dict[str, ProtectionFinder] = {}
        self._definition_finders: dict[str, DefinitionFinder] = {}
        self._relations = RelationFinder(slice_.operation)

    def describe_finding(
        self, finding: FindingReport, findings: tuple[FindingReport, ...]
    ) -> tuple[list[EncodedStep], tuple[StepSignature, ...]]:
        """Return the steps of `finding`, which is one of `findings`, and their signatures."""
        operation = self._slice.operation
        # An edit can move a step from another target to that of the finding.
        kinds = {type(s) for s in iter_steps(operation.steps) if self._has_target(s, finding)}
        signatures = list_signatures(
            operation,
            iter_steps(operation.steps),
            lambda step: type(step) in kinds,
        )
        steps = self._map_steps(finding, findings)
        pairs = zip(steps, share_definitions(list(steps.values())), strict=True)
        encoded = [encode_step(first.operation, first.index, step) for first, step in pairs]
        return encoded, signatures and encode_once(signatures)

    def _map_steps(
        self, finding: FindingReport, findings: tuple[FindingReport, ...]
    ) -> dict[StepReference, FindingStep]:
        """The iterations of a `for_each` have one position, and count as one step."""
        operation, key = self._slice.operation, replace(finding.key, part="")
        cited = (f.segments[0].violation.step for f in findings if replace(f.key, part="") == key)
        cited_locations = {self._positions[s.operation][s.index] for s in cited if s}
        steps: dict[StepReference, FindingStep] = {}
        guard_tables = set[str]()
        locations = self._positions[operation.name]
        cited_indexes = {
            index for index, reference in enumerate(locations) if reference in cited_locations
        }
        for step in iter_steps(operation.steps):
            location = locations[step.index]
            is_cited = location in cited_locations
            if location not in steps and self._can_violate(step, finding, is_cited):
                protections = self._get_finder(operation).collect_protections(step)
                tables = set[str]().union(*(protection.tables for protection in protections))
                guard_tables.update(() if is_cited else tables)
                digests = {protection.digest for protection in protections} | self._fact_digests
                named = {protection.named for protection in protections if protection.named}
                tested_tables = set[str]().union(*(p.tables for p in protections if p.named))
                relations = set(self._iter_relations(step, finding, tested_tables, cited_indexes))
                named.update(list(self._iter_guard_digests(tables, named)))
                named.update(self._iter_key_facts(), relations)
                finder = self._get_definition_finder(operation)
                definitions = {*finder.iter_kept_guards(step, cited_indexes), *relations}
                if not is_cited:
                    definitions.update(
                        self._iter_definitions(step, finding, tested_tables, cited_indexes)
                    )
                else:
                    definitions.update(self._iter_key_facts(), map(NamedDigest, self._fact_digests))
                    definitions.update(named if finding.kind == "duplicate-work" else ())
                steps[location] = FindingStep(
                    NO_LOCATION,
                    tuple(sorted(digests)),
                    is_cited,
                    tuple(sorted(named, key=astuple)),
                    step.index,
                    tuple(sorted(definitions, key=astuple)),
                )
        for member, step in (
            self._iter_guard_writes(guard_tables, finding) if len(steps) > 1 else ()
        ):
            location = self._positions[member.name][step.index]
            digests = {item.digest for item in self._get_finder(member).collect_protections(step)}
            steps.setdefault(location, FindingStep(NO_LOCATION, tuple(sorted(digests)), False))
        return steps

    def _get_finder(self, operation: Operation) -> ProtectionFinder:
        if operation.name not in self._finders:
            self._finders[operation.name] = ProtectionFinder(operation)
        return self._finders[operation.name]

    def _get_definition_finder(self, operation: Operation) -> DefinitionFinder:
        if operation.name not in self._definition_finders:
            finder = DefinitionFinder(operation, self._slice.tables, self._slice.externals)
            self._definition_finders[operation.name] = finder
        return self._definition_finders[operation.name]

    def _iter_definitions(
        self, step: Step, finding: FindingReport, guard_tables: set[str], cited_indexes: set[int]
    ) -> Iterator[NamedDigest]:
        finder = self._get_definition_finder(self._slice.operation)
        own_tables = {step.table} if isinstance(step, Write) else set()
        tables = guard_tables - own_tables | finder.collect_read_tables(step)
        if not (is_duplicate := finding.kind == "duplicate-work"):
            tables |= own_tables
            yield from finder.iter_exit_digests()
            yield finder.digest_context(own_tables)
        yield from finder.iter_declaration_digests(step, tables | own_tables)
        yield from finder.iter_step_digests(step)
        yield from finder.iter_write_digests(tables, cited_indexes, is_duplicate)
        lock_names = finder.collect_lock_names(step)
        for peer in self._slice.peers:
            yield from self._get_definition_finder(peer).iter_write_digests(
                tables, (), is_duplicate
            )
            if any(isinstance(s, Lock) and s.name in lock_names for s in iter_steps(peer.steps)):
                yield NamedDigest(compute_short_digest("lock"), ((f"operation {peer.name}", ""),))

    def _iter_relations(
        self, step: Step, finding: FindingReport, guard_tables: set[str], cited_indexes: set[int]
    ) -> Iterator[NamedDigest]:
        yield from self._relations.iter_handler_digests(step)
        yield from self._relations.iter_write_digests(step, guard_tables, cited_indexes)
        # A further guard prevents a duplicate, but it can cause any other violation.
        if finding.kind != "duplicate-work":
            yield self._relations.digest_skips(step)
        if self._slice.goal.level == "atomic":
            yield from self._relations.iter_transaction_digests(step)

    def _iter_guard_digests(
        self, tables: set[str], protections: set[NamedDigest]
    ) -> Iterator[NamedDigest]:
        """Yield what makes `tables`, and the columns that `protections` test, reliable guards."""
        operation = self._slice.operation
        references = {
            reference for protection in protections for reference in protection.references
        }
        for name in tables:
            key = f"table {get_service_name(operation.name)}.{name}"
            members = _list_guard_members(self._slice.tables[name])
            if any(isinstance(s, Insert) and s.table == name for s in iter_steps(operation.steps)):
                members += ["inserted rows"] * ((key, "") in references)
            yield from (NamedDigest(compute_short_digest(m), ((key, ""),)) for m in members)
            for column in (column for other, column in references if other == key and column):
                values = sorted(set(self._iter_stored_values(name, column)))
                yield NamedDigest(compute_short_digest(values), ((key, column),))

    def _iter_stored_values(self, table: str, column: str) -> Iterator[tuple[str, ...]]:
        for member in (self._slice.operation, *self._slice.peers):
            for step in iter_steps(member.steps):
                if isinstance(step, Insert | Update) and step.table == table:
                    for values in (getattr(step, "values", {}), step.assignments or {}):
                        if column in values:
                            yield tuple(erase_identifiers(values[column]))

    def _iter_guard_writes(
        self, tables: set[str], finding: FindingReport
    ) -> Iterator[tuple[Operation, Step]]:
        """Yield the steps of the slice that can undo a protection. An insert resets no row."""
        counts_inserts = self._slice.goal.property not in ("idempotency", "result_replay")
        for member in (self._slice.operation, *self._slice.peers):
            for step in iter_steps(member.steps):
                if isinstance(step, Write) and step.table in tables:
                    is_insert = isinstance(step, Insert) and step.on_conflict != "update"
                    if counts_inserts or not is_insert:
                        yield member, step
                elif finding.kind == "key-collision" and get_step_target(step) == finding.target:
                    yield member, step

    def _iter_key_facts(self) -> Iterator[NamedDigest]:
        """Yield the fields of each fact with a key, and the operations that share the pool."""
        operations = {
            operation.name: operation for operation in (self._slice.operation, *self._slice.peers)
        }
        pools = {f.path[1]: f.value for f in self._slice.facts if f.path[2] == "pool"}
        for (section, name, attribute), value in ((f.path, f.value) for f in self._slice.facts):
            key = f"topic {name}"
            if section == "operations" and name in operations:
                key = get_input_key(get_service_name(name), operations[name])
            if isinstance(value, KeyFields):
                references = tuple((key, field) for field in value.key)
                yield NamedDigest(compute_short_digest(attribute), references)
            elif attribute == "pool" and value == pools.get(self._slice.operation.name):
                yield NamedDigest(compute_short_digest(attribute), ((f"operation {name}", ""),))

    @functools.cached_property
    def _fact_digests(self) -> set[str]:
        """A digest for each fact that excludes executions, or each event that a delivery does."""
        claims: list[object] = []
        for fact in (fact for fact in self._slice.facts if not is_replay_path(fact.path)):
            definition = get_definition(fact.path)
            subject = (fact.path[0], fact.path[1] == self._slice.operation.name, fact.path[2])
            if definition.attribute == "delivery":
                events = DELIVERIES[str(fact.value)]._asdict()
                events["drop"] |= self._slice.goal.property != "recoverability"
                claims += (
                    (subject, name) for name, is_possible in events.items() if not is_possible
                )
            elif fact.value != definition.may_value:
                may_be_name = definition.argument in ("key_fields", "name")
                is_name = may_be_name and fact.value not in definition.choices
                claims.append((subject, None if is_name else fact.value))
        return set(map(compute_short_digest, claims))

    def _has_target(self, step: Step, finding: FindingReport) -> bool:
        if step_type := _OPERATION_STEP_TYPES.get(finding.kind):
            return isinstance(step, step_type)
        # Once the observations are closed, they no longer tell which work an input owes.
        targets = (get_step_target(step), self._slice.operation.name)
        # Without the work on the closed target, a partial input can pass for one that did nothing.
        hides_all = self._slice.goal.level == "atomic" and finding.kind in _LOSS_KINDS
        return isinstance(step, Write | Publish | Call) and (hides_all or finding.target in targets)

    def _can_violate(self, step: Step, finding: FindingReport, is_cited: bool) -> bool:
        if not self._has_target(step, finding):
            return False
        if not isinstance(step, Write | Publish | Call):
            return True
        slice_ = self._slice
        is_exempt = finding.kind == "duplicate-work" and is_deduplicated(
            step, slice_.operation, slice_.goal.key, slice_.externals
        )
        return is_cited or not (step.bookkeeping or is_exempt)


def is_deduplicated(
    step: Step, operation: Operation, key: tuple[str, ...], externals: Mapping[str, External]
) -> bool:
    """Return whether all inputs with one `key` send the same key to a provider that keeps it."""
    if not isinstance(step, Call) or not step.key or step.calls_operation:
        return False
    external, fields = externals[step.target], {*key} - collect_nullable_fields(operation)
    return (external.idempotency, external.retention) == ("by_key", None) and all(
        isinstance(part, Constant) or (isinstance(part, InputField) and part.name in fields)
        for part in step.key
    )


def _list_guard_members(table: Table) -> list[str]:
    """Return each member that makes the rows of `table` a reliable guard."""
    members = {"unique": table.unique, "kept rows": table.retention is None}
    return [name for name, is_set in members.items() if is_set]
