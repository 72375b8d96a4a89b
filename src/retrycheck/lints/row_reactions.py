"""What a reader of a row does differently if it runs before a change of that row."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.data_flows import DataFlow, is_marked_as_work
from retrycheck.analysis.divergence import END_INDEX
from retrycheck.analysis.footprints import get_key
from retrycheck.analysis.reachability import (
    UNLISTED_VALUE,
    KnownValues,
    collect_decided_steps,
    collect_statuses,
    decide_condition,
)
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expression,
    RowColumn,
    iter_conjuncts,
)
from retrycheck.model.steps import Call, Delete, Fail, Insert, PrefixRead, Read, Step, Update, Write
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.routes import CalledStep, Route, RouteFinder
from retrycheck.relations.traced_relations import derive_trace
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Scalar

RowAccess = Read | PrefixRead | Update | Delete


class RowChange(NamedTuple):
    """A write sets `column` of a row from one of `old_values` to `value`.

    Without `column`, it adds the row, or with `is_deletion` removes it.
    """

    table: str
    column: str | None = None
    value: Scalar = None
    old_values: frozenset[Scalar] = frozenset()
    is_deletion: bool = False


class Reaction(NamedTuple):
    """What follows the first step of `route`, if `reader` runs before a change and if after it.

    `early` and `late` hold step indexes. `skips_work` and `fails` tell what only the early attempt
    can do, here or in a callee.
    """

    reader: str
    route: Route
    early: frozenset[int]
    late: frozenset[int]
    skips_work: bool
    fails: bool


class RowReactions:
    """The context that the lints of `uncommitted_rows` and `early_reads` share in one query."""

    def __init__(self, relations: Relations) -> None:
        self.relations = relations
        self.finder = RouteFinder(relations.profiles, relations.sending_services)

    def iter_changes(self, called: CalledStep) -> Iterator[RowChange]:
        write, profile = called.step, self.finder.get_profile(called.operation)
        assert isinstance(write, Write)
        if isinstance(write, Delete):
            yield RowChange(write.table, is_deletion=True)
            return
        if isinstance(write, Insert) and profile.service.tables[write.table].initial != "present":
            yield RowChange(write.table)
        assignments = get_assignments(write)
        terms = self.finder.resolve_terms(called, assignments.values())
        for column, term in zip(assignments, terms, strict=True):
            value = term.value if isinstance(term, Constant) else UNLISTED_VALUE
            old_values = collect_old_values(profile, write, column) - {value}
            yield RowChange(write.table, column, value, frozenset(old_values or [UNLISTED_VALUE]))

    def list_reactions(self, writer: str, change: RowChange, operation: str) -> list[Reaction]:
        """Return those of `operation`, which can reach the table of `change` through a callee."""
        return _group_reactions(self.relations, get_service_name(writer), change).get(operation, [])

    def list_losses(self, writer: str, change: RowChange) -> list[Reaction]:
        """Return the reactions of all operations for which `loses_work` holds."""
        return _group_reactions(self.relations, get_service_name(writer), change)[None]

    def _find_reactions(self, profile: ServiceProfile, change: RowChange) -> list[Reaction]:
        reactions = [
            reaction
            for reader, footprint in profile.footprints.items()
            if change.table in footprint.accessed_tables
            for step in footprint.steps
            if isinstance(step, RowAccess) and step.table == change.table
            if (reaction := self._react_to_change(reader, step, change))
        ]
        visited = set(reactions)
        for reaction in reactions:
            for caller_reaction in self._iter_caller_reactions(reaction):
                marker = caller_reaction._replace(route=caller_reaction.route._replace(length=0))
                if marker not in visited:
                    visited.add(marker)
                    reactions.append(caller_reaction)
        return reactions

    def _react_to_change(self, reader: str, step: RowAccess, change: RowChange) -> Reaction | None:
        profile = self.finder.get_profile(reader)
        flow = profile.get_data_flow(reader)
        early, late = list_bound_values(profile, flow, step, change)
        if not early:
            return None
        key = self.finder.create_terms(reader, get_key(step))
        route = Route(reader, step.index, key, guards=profile.get_guards(reader, step.index))
        reaction = Reaction(reader, route, frozenset(), frozenset(), is_marked_as_work(step), False)
        reaction = _follow_step(flow, reaction, early, late)
        # Work that takes a value from a missing row or an outdated cell does not do its job either.
        is_outdated = not change.is_deletion and any(
            each.index in reaction.early and _sends_cell(flow, each, step, change)
            for each in filter(is_marked_as_work, flow.steps)
        )
        reaction = reaction._replace(skips_work=reaction.skips_work or is_outdated)
        return reaction if reaction.skips_work or reaction.early != reaction.late else None

    def _iter_caller_reactions(self, reaction: Reaction) -> Iterator[Reaction]:
        name = reaction.route.operation
        profile = self.finder.get_profile(name)
        if not profile.footprints[name].is_request:
            return
        callee_flow = profile.get_data_flow(name)
        for send in self.finder.list_sends_to(name):
            call, route = send.step, self.finder.extend_route(reaction.route, send)
            assert isinstance(call, Call)
            if route is None:
                continue
            outcome = BindingMember(call.binding or "", "outcome")
            early, late = (
                list[KnownValues](
                    {outcome: status} for status in collect_statuses(callee_flow, reached)
                )
                for reached in (reaction.early, reaction.late)
            )
            flow = self.finder.get_profile(send.operation).get_data_flow(send.operation)
            yield _follow_step(flow, reaction._replace(route=route), early, late)

    def loses_work(self, reaction: Reaction, counts_requests: bool = False) -> bool:
        """Tell whether an early attempt settles an input. A caller can repeat a request."""
        name = reaction.route.operation
        profile = self.finder.get_profile(name)
        operation, steps = profile.service.operations[name], profile.footprints[name].steps
        return (
            reaction.skips_work
            and (counts_requests or operation.kind != "request")
            and "recoverability" not in operation.opt_outs
            and bool(collect_statuses(profile.get_data_flow(name), reaction.early))
            and (
                operation.poll is None
                or any(
                    isinstance(step, Write)
                    and step.table == operation.poll.table
                    and (step.index in reaction.early or step.index < reaction.route.step_index)
                    for step in steps
                )
            )
        )


@derive_trace(level=1)
def _group_reactions(
    relations: Relations, service: str, change: RowChange
) -> Mapping[str | None, list[Reaction]]:
    """Return the reactions by operation, and as the item `None` those that lose work."""
    context, groups = RowReactions(relations), defaultdict[str | None, list[Reaction]](list)
    reactions = context._find_reactions(relations.profiles[service], change)
    for reaction in reactions:
        groups[reaction.route.operation].append(reaction)
    return {**groups, None: list(filter(context.loses_work, reactions))}


def iter_table_writes(
    profile: ServiceProfile, tables: Iterable[str]
) -> Iterator[tuple[str, Insert | Update]]:
    for table in sorted(tables):
        for writer in sorted({name for name, _ in profile.table_writers.get(table, ())}):
            for step in profile.footprints[writer].steps:
                if isinstance(step, Insert | Update) and step.table == table:
                    yield writer, step


def _follow_step(
    flow: DataFlow, reaction: Reaction, early: list[KnownValues], late: list[KnownValues]
) -> Reaction:
    """Return `reaction` for the first step of its route, which binds one of `early` or `late`."""
    step = flow.steps[reaction.route.step_index]
    early_steps, late_steps = (
        frozenset[int]().union(*(collect_decided_steps(flow, known, step) for known in values))
        for values in (early, late)
    )
    skipped, added = (
        [flow.steps[index] for index in indexes - {END_INDEX}]
        for indexes in (late_steps - early_steps, early_steps - late_steps)
    )
    return reaction._replace(
        early=early_steps,
        late=late_steps,
        skips_work=reaction.skips_work or any(map(is_marked_as_work, skipped)),
        fails=reaction.fails or any(isinstance(s, Fail) and not s.abandoned for s in added),
    )


def list_bound_values(
    profile: ServiceProfile, flow: DataFlow, step: RowAccess, change: RowChange
) -> tuple[list[KnownValues], list[KnownValues]]:
    """Return what `step` can bind before `change`, unless that has no effect, and after it."""
    binding = step.binding or ""
    exists, count = Exists(binding), BindingMember(binding, "count")
    if isinstance(step, Read):
        if change.column is not None:
            member = BindingMember(binding, change.column)
            early: list[KnownValues] = [{exists: True, member: v} for v in change.old_values]
            return early, [{exists: True, member: change.value}]
        table = profile.service.tables[step.table]
        members = (BindingMember(binding, name) for name in (*table.key, *table.columns))
        absent: dict[Expression, Scalar] = dict.fromkeys(members)
        before: list[KnownValues] = [absent | {exists: False}]
        after: list[KnownValues] = [{exists: True}]
        return (after, before) if change.is_deletion else (before, after)
    if change.is_deletion:
        return (
            ([{exists: True}], [{exists: False, count: 0}])
            if isinstance(step, PrefixRead)
            else ([], [])
        )
    if change.column is not None:

        def can_match(value: Scalar) -> bool:
            known: KnownValues = {RowColumn(change.column or ""): value}
            return step.where is None or decide_condition(flow, step.where, known) is not False

        if not can_match(change.value) or all(map(can_match, change.old_values)):
            return [], []
    if isinstance(step, PrefixRead):
        return [{exists: False, count: 0}], [{exists: True}]
    return [{Binding(binding): False}], [{Binding(binding): True}]


def _sends_cell(flow: DataFlow, work: Step, read: Step, change: RowChange) -> bool:
    uses = flow.collect_uses((*get_key(work), *getattr(work, "values", {}).values()))
    return any(use.step_index == read.index and change.column in (None, use.member) for use in uses)


def collect_old_values(profile: ServiceProfile, write: Insert | Update, column: str) -> set[Scalar]:
    """Return the literal that the `where` of `write` requires, or else those of a new row."""
    for test in iter_conjuncts(write.where):
        match test:
            case Binary("==", RowColumn(name), Constant(value)) if name == column:
                return {value}
    inserted = (
        step.values.get(column, Constant(None))
        for footprint in profile.footprints.values()
        for step in (footprint.steps if write.table in footprint.written_tables else ())
        if isinstance(step, Insert) and step.table == write.table
    )
    table = profile.service.tables[write.table]
    literals = {value.value for value in inserted if isinstance(value, Constant)}
    literals.update(table.initial_values.get(column, ()))
    type_ = table.columns[column]
    return literals or set((True, False) if type_.kind == "bool" else type_.literals)
