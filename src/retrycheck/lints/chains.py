"""Follows one input through the subscribers, pollers and callees that act on it later."""

import functools
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple

from retrycheck.analysis.cell_accesses import (
    AccessAnalysis,
    Cell,
    CellWrite,
    get_assignments,
)
from retrycheck.analysis.data_flows import EXISTENCE
from retrycheck.analysis.footprints import Channel, get_output_channel, is_send, iter_assignments
from retrycheck.analysis.preconditions import (
    Condition,
    Preconditions,
    Subject,
    get_written_value,
)
from retrycheck.analysis.republished_fields import list_relay_targets
from retrycheck.lints.analyses import OperationAnalyses
from retrycheck.lints.call_cycles import list_transitive_callees
from retrycheck.lints.field_sources import ANY_FIELD, map_field_sources
from retrycheck.lints.return_paths import SUMMARIZED, ReturnPaths
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    BindingMember,
    Constant,
    Expression,
    InputField,
    RowColumn,
    iter_conjuncts,
    iter_nodes,
)
from retrycheck.model.steps import Call, Insert, Publish, Read, Step, Update, Write
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.requirements import get_service_name

# The origin of a value that differs between any two inputs.
GENERATED = "(generated)"


class Term(NamedTuple):
    """A value in terms of the first input. It is a function of the fields in `origins`."""

    value: Constant | InputField | None
    origins: frozenset[str]


_UNKNOWN = Term(None, frozenset())
# It returns some subscribers of a topic, in the order of their names.
SubscriberFilter = Callable[[str], list[str]]
# The operations to list, or all, or all but the subscribers that a filter omits.
_Receivers = frozenset[str] | SubscriberFilter | None
_Rows = Mapping[tuple[str, tuple[Term, ...]], Mapping[str, Term]]


class Invocation(NamedTuple):
    """An operation that works for the first input, or the operation of that input.

    `rows` has what earlier invocations wrote, by qualified table and key. Since the first
    invocation, those have tested `tested`, and of that they have also written `claimed`. An
    invocation `is_deferred` if it can run after the first has returned, and `is_optional` if only a
    row links it to that. If it `is_summarized`, the invocations on the way to it are not listed,
    and can do any work.
    """

    analysis: AccessAnalysis
    preconditions: Preconditions
    fields: Mapping[str, Term]
    rows: _Rows
    tested: frozenset[Cell] = frozenset()
    claimed: frozenset[Cell] = frozenset()
    is_deferred: bool = False
    is_optional: bool = False
    is_summarized: bool = False

    @property
    def name(self) -> str:
        return self.analysis.operation.name

    def qualify_table(self, table: str) -> str:
        return f"{get_service_name(self.name)}.{table}"

    def resolve_term(self, expression: Expression) -> Term:
        if type(expression) is InputField:
            return self.fields.get(expression.name, _UNKNOWN)
        flow = self.analysis.flow
        match expression := flow.resolve_binding(expression):
            case Constant():
                return Term(expression, frozenset())
            case InputField(name):
                return self.fields.get(name, _UNKNOWN)
            case BindingMember(binding, member):
                read = flow.find_first_definition(binding)
                if isinstance(read, Read) and not flow.collect_uses(read.key):
                    key = tuple(map(self.resolve_term, read.key))
                    if term := self.rows.get((self.qualify_table(read.table), key), {}).get(member):
                        return term
        fields, is_generated = flow.get_sources(expression)
        origins = [self.fields.get(name, _UNKNOWN).origins for name in fields]
        return Term(None, frozenset([GENERATED] * is_generated).union(*origins))

    def collect_origins(self, expressions: Iterable[Expression]) -> frozenset[str]:
        return frozenset[str]().union(
            *(self.resolve_term(expression).origins for expression in expressions)
        )

    def translate_cell(self, cell: Cell) -> Cell:
        """Return `cell` with its key in terms of the first input."""
        fields = self.fields
        key = [fields.get(p.name, _UNKNOWN).value if type(p) is InputField else p for p in cell.key]
        return Cell(cell.table, tuple(key), cell.column)

    def get_condition(self, step: Step) -> Condition:
        return self.preconditions.get_condition(step)

    def can_run(self, step: Step) -> bool:
        """Tell whether the literals that earlier invocations have sent admit `step`."""

        literals: dict[Subject, Constant] = {
            InputField(name): term.value
            for name, term in self.fields.items()
            if type(term.value) is Constant
        }
        return self.get_condition(step).admits_values(literals)

    def iter_writes(self) -> Iterator["InvocationWrite"]:
        for step in self.analysis.flow.steps:
            if isinstance(step, Write) and self.can_run(step):
                key = tuple(self.resolve_term(part).value for part in step.key)
                for write in self.preconditions.get_writes(step):
                    yield InvocationWrite(self, step, write, write.cell._replace(key=key))

    def collect_tests(self, step: Step) -> frozenset[Cell]:
        """Return the tests for `step` since the first invocation, in terms of its input."""
        return self.tested.union(map(self.translate_cell, self.preconditions.get_tests(step)))

    def has_test(self, step: Step, cell: Cell) -> bool:
        """Tell whether `collect_tests` has `cell`. The test of one row does not cover a prefix."""
        own = (c for c in self.preconditions.get_tests(step) if c.table == cell.table)
        cells = (*self.tested, *map(self.translate_cell, own))
        return any(is_same_cell(cell, each) and len(each.key) <= len(cell.key) for each in cells)

    def collect_claims(self, step: Step) -> frozenset[Cell]:
        """Return those of `collect_tests` that the testing invocation also writes."""
        cells = self.preconditions.written_cells & self.preconditions.get_tests(step)
        return self.claimed.union(map(self.translate_cell, cells))


class InvocationWrite(NamedTuple):
    """`cell` is that of `write` in terms of the first input of `invocation`."""

    invocation: Invocation
    step: Write
    write: CellWrite
    cell: Cell

    @property
    def value(self) -> Constant | None:
        value = get_written_value(self.write)
        sent = self.write.value and self.invocation.resolve_term(self.write.value).value
        return value or (sent if isinstance(sent, Constant) else None)

    @property
    def is_overwrite(self) -> bool:
        """Whether the write sets the cell to a value that does not use its old one."""
        analysis, value = self.invocation.analysis, get_assignments(self.step).get(self.cell.column)
        return self.write.kind == "set" and (
            value is None
            or not (
                RowColumn(self.cell.column) in analysis.flow.iter_nodes([value])
                or self.write.cell in analysis.collect_cells([value])
            )
        )

    @property
    def is_increment(self) -> bool:
        """Whether each run of the write changes the cell again, as an append does too."""
        return self.write.kind != "insert" and not self.is_overwrite

    @property
    def sign(self) -> str | None:
        """The operator of an increment, which a negative literal inverts."""
        value = get_assignments(self.step).get(self.cell.column)
        if not (isinstance(value, Binary) and self.is_increment):
            return None
        is_negative = isinstance(value.right, Constant) and str(value.right.value).startswith("-")
        return "-" if (value.operator == "-") != is_negative else "+"

    @property
    def amount_origins(self) -> frozenset[str]:
        """The fields of the first input from which the write computes the cell."""
        value = get_assignments(self.step).get(self.cell.column)
        fields = self.invocation.analysis.flow.collect_fields([value] if value else [])
        return self.invocation.collect_origins(map(InputField, fields))

    def ignores_value(self, value: Constant | None) -> bool:
        """Tell whether the test of the written column passes if that column holds `value`."""
        cell, invocation = self.write.cell, self.invocation
        return (
            bool(cell.column)
            and value is not None
            and not any(is_same_cell(self.cell, each) for each in invocation.tested)
            and not invocation.get_condition(self.step).can_fail_after(cell, value)
        )

    def has_test(self, cell: Cell) -> bool:
        return self.invocation.has_test(self.step, cell)


def is_same_cell(first: Cell, second: Cell) -> bool:
    """Both are in terms of one input. An unknown part of a key can equal any other."""
    return (first.table, first.column) == (second.table, second.column) and all(
        a == b or None in (a, b) for a, b in zip(first.key, second.key, strict=False)
    )


class Chains:
    def __init__(self, relations: Relations) -> None:
        self.relations = relations
        analyses = OperationAnalyses(relations)
        self.get_preconditions, self.get_accesses = (
            analyses.get_preconditions,
            analyses.get_accesses,
        )
        self.get_first_invocation = functools.cache(self._create_first_invocation)
        self._list_handoffs = functools.cache(self._find_handoffs)
        self._get_subscribers = functools.cache(self._group_by_topic)
        self.return_paths = ReturnPaths(relations)

    def _create_first_invocation(self, name: str) -> Invocation:
        preconditions = self.get_preconditions(name)
        if Invocation not in preconditions.memo:
            names = preconditions.analysis.operation.input.fields
            fields = {n: Term(InputField(n), frozenset([n])) for n in names}
            preconditions.memo[Invocation] = Invocation(
                preconditions.analysis, preconditions, fields, {}
            )
        invocation: Invocation = preconditions.memo[Invocation]
        return invocation

    def list_writes(self, name: str) -> list[InvocationWrite]:
        invocation = self.get_first_invocation(name)
        if (writes := invocation.preconditions.memo.get(InvocationWrite)) is None:
            writes = invocation.preconditions.memo[InvocationWrite] = list(invocation.iter_writes())
        return writes

    def list_reporters(self, name: str) -> list[str]:
        """Return the callees of the operation `name`, at any depth, that can report a cell."""
        callees = list_transitive_callees(self.relations, name)[:-1]
        profiles = self.relations.profiles
        return [n for n in callees if profiles[get_service_name(n)].can_report_cells(n)]

    def has_remote_read(self, name: str) -> bool:
        """Tell whether a callee of the operation `name` reports a cell, or shares its tables."""
        services = map(get_service_name, list_transitive_callees(self.relations, name)[:-1])
        return get_service_name(name) in services or bool(self.list_reporters(name))

    def list_invocations(
        self,
        first: Invocation,
        steps: Iterable[Step],
        followed: frozenset[str],
        has_leaves: bool | SubscriberFilter,
    ) -> list[Invocation]:
        """Return the invocations to which `steps` of `first` lead, through those of `followed`.

        With `has_leaves`, their other receivers are invocations too, also behind a forwarder. Paths
        that send different literals to one operation, such as kinds of event, stay apart. A filter
        selects the subscribers among those leaves.
        """
        names = has_leaves if callable(has_leaves) else None if has_leaves else followed
        invocations: dict[object, Invocation] = {}
        queue = [(first, steps := list(steps))]
        for source, source_steps in queue:
            for step in source_steps:
                rows: _Rows | None = None
                for invocation in self._iter_successors(source, step, source is first, names):
                    literals = (
                        t.value for t in invocation.fields.values() if type(t.value) is Constant
                    )
                    key = (
                        invocation.name,
                        invocation.is_deferred,
                        invocation.is_optional,
                        next(literals, None),
                    )
                    if key not in invocations:
                        rows = self._map_rows(source, step) if rows is None else rows
                        invocation = invocation._replace(rows=rows)
                    elif (
                        invocation := _join_invocations(invocations[key], invocation)
                    ) is invocations[key]:
                        if is_send(step):  # Its other receivers have had the same inputs.
                            break
                        continue
                    invocations[key] = invocation
                    is_followed = invocation.name in followed or (
                        has_leaves and is_forwarder(invocation)
                    )
                    if is_followed and invocation.name != first.name and not invocation.is_optional:
                        sends = self._list_handoffs(invocation.name, names)
                        queue.append((invocation, list(filter(invocation.can_run, sends))))
        summarized = (s for step in steps for s in self._iter_summarized(first, step, followed))
        return [*invocations.values(), *summarized]

    def feeds_any(self, first: Invocation, step: Step, names: frozenset[str]) -> bool:
        return any(self._iter_receivers(first, step, True, names)) or any(
            self._iter_summarized(first, step, names)
        )

    def _iter_summarized(
        self, first: Invocation, step: Step, names: frozenset[str]
    ) -> Iterator[Invocation]:
        """Yield those of `names` to which `step` leads through others, if these are not listed."""
        for channel, sent in self._iter_inputs(first, step) if SUMMARIZED in names else ():
            for name in sorted(names - {SUMMARIZED}):
                footprint = self.relations.profiles[get_service_name(name)].footprints[name]
                map_sources = functools.partial(
                    map_field_sources, self.relations, footprint.input_channel
                )
                if channel not in map_sources(ANY_FIELD):
                    continue
                sources = {
                    field: {
                        sent.get(each, _UNKNOWN) for each in map_sources(field).get(channel, ())
                    }
                    for field in footprint.read_fields
                }
                # Each value that can become a key gets an invocation in which it does.
                keys = set[Term]().union(
                    *(sources[f] for f in footprint.key_fields & sources.keys())
                )
                for key in sorted(keys, key=_rank_term) or [_UNKNOWN]:
                    fields = {field: _select_term(terms, key) for field, terms in sources.items()}
                    invocation = self.get_first_invocation(name)
                    yield invocation._replace(fields=fields, is_deferred=True, is_summarized=True)

    def _iter_inputs(
        self, first: Invocation, step: Step
    ) -> Iterator[tuple[Channel, dict[str, Term]]]:
        """Yield each channel that `step` feeds, with its fields."""
        if is_send(step):
            yield (
                get_output_channel(step),
                {n: first.resolve_term(v) for n, v in step.values.items()},
            )
        else:
            for poller, fields, _ in self._iter_receivers(first, step, False, None):
                yield Channel(poller, is_topic=False), fields

    def _find_handoffs(self, name: str, names: _Receivers) -> list[Step]:
        """Return the steps of the operation `name` that feed one of `names`, or any operation."""
        invocation = self.get_first_invocation(name)
        steps = filter(is_handoff, invocation.analysis.flow.steps)
        return [step for step in steps if any(self._iter_receivers(invocation, step, False, names))]

    def _iter_successors(
        self, source: Invocation, step: Step, is_first: bool, names: _Receivers
    ) -> Iterator[Invocation]:
        """Yield the invocations that `step` feeds, without their `rows`."""
        receivers = list(self._iter_receivers(source, step, is_first, names))
        if not receivers:
            return
        tested = frozenset() if is_first else source.collect_tests(step)
        claimed = frozenset() if is_first else source.collect_claims(step)
        for name, fields, is_optional in receivers:
            is_deferred = source.is_deferred or not isinstance(step, Call)
            invocation = self.get_first_invocation(name)._replace(
                fields=fields, claimed=claimed, is_deferred=is_deferred
            )
            selected = map(invocation.translate_cell, self._list_selected_cells(name))
            yield invocation._replace(tested=tested.union(selected), is_optional=is_optional)

    def _map_rows(self, source: Invocation, step: Step) -> _Rows:
        """Return the rows of `source`, with those that it can write on a path with `step`."""
        rows = dict(source.rows)
        for write in source.analysis.flow.steps:
            if isinstance(write, Insert | Update) and source.analysis.flow.can_both_run(
                write, step
            ):
                row = (
                    source.qualify_table(write.table),
                    tuple(map(source.resolve_term, write.key)),
                )
                rows[row] = {**rows.get(row, {}), **self._map_columns(source, write)}
        return rows

    def _list_selected_cells(self, name: str) -> list[Cell]:
        """The search of a poller covers what it does with the row that it has selected."""
        analysis = self.get_first_invocation(name).analysis
        if analysis.operation.poll is None:
            return []
        fields = self.relations.profiles[get_service_name(name)].footprints[name].read_fields
        columns = {EXISTENCE, *_collect_polled_columns(analysis.operation), *fields}
        return list(map(analysis.create_polled_cell, columns))

    def _map_columns(self, source: Invocation, write: Insert | Update) -> dict[str, Term]:
        table = self.relations.profiles[get_service_name(source.name)].service.tables[write.table]
        values = [*zip(table.key, write.key, strict=True), *iter_assignments(write, table)]
        return {column: source.resolve_term(value) for column, value in values}

    def _iter_receivers(
        self, source: Invocation, step: Step, is_first: bool, names: _Receivers
    ) -> Iterator[tuple[str, dict[str, Term], bool]]:
        """Yield each of `names`, or any, that `step` feeds, with its fields and `is_optional`."""
        if is_send(step):
            if recipients := self._list_recipients(step, names):
                fields = {n: source.resolve_term(v) for n, v in step.values.items()}
                yield from ((name, fields, False) for name in recipients)
        elif isinstance(step, Insert | Update):
            profile = self.relations.profiles[get_service_name(source.name)]
            for name in profile.footprints:
                if name == source.name or (isinstance(names, frozenset) and name not in names):
                    continue
                if step.table not in profile.footprints[name].accessed_tables:
                    continue
                operation = profile.service.operations[name]
                if operation.poll and operation.poll.table == step.table:
                    columns = self._map_columns(source, step)
                    yield from [(name, columns, False)] * _can_select(operation, step, columns)
                elif is_first and isinstance(step, Insert) and not step.bookkeeping:
                    for read in list_keying_reads(profile, name, step.table):
                        pairs = zip(read.key, map(source.resolve_term, step.key), strict=True)
                        yield name, {p.name: t for p, t in pairs if isinstance(p, InputField)}, True

    def _list_recipients(self, send: Publish | Call, names: _Receivers) -> list[str]:
        if isinstance(send, Call):
            return (
                [] if isinstance(names, frozenset) and send.target not in names else [send.target]
            )
        if names is None:
            return sorted(self.relations.subscribers.get(send.topic, ()))
        if callable(names):
            return names(send.topic)
        return self._get_subscribers(names).get(send.topic, [])

    def _group_by_topic(self, names: frozenset[str]) -> dict[str | None, list[str]]:
        groups: dict[str | None, list[str]] = {}
        for name in sorted(names - {SUMMARIZED}):
            operation = self.relations.profiles[get_service_name(name)].service.operations[name]
            groups.setdefault(operation.topic, []).append(name)
        return groups


def _rank_term(term: Term) -> tuple[str, list[str]]:
    return repr(term.value), sorted(term.origins)


def _select_term(terms: set[Term], preferred: Term) -> Term:
    """A summary does not tell whether a literal arrives, so it must not decide a condition."""
    terms = {preferred} if preferred in terms else terms
    value = next(iter(terms)).value if len(terms) == 1 else None
    origins = frozenset[str]().union(*(term.origins for term in terms))
    return Term(value if isinstance(value, InputField) else None, origins)


def is_forwarder(invocation: Invocation) -> bool:
    return bool(
        invocation.analysis.operation.topic and list_relay_targets(invocation.analysis.flow)
    )


def is_handoff(step: Step) -> bool:
    """Tell whether `step` can give another operation an input."""
    return is_send(step) or isinstance(step, Insert | Update)


def _join_invocations(old: Invocation, new: Invocation) -> Invocation:
    """Return an invocation that covers two paths to one operation: `old` itself if that does."""
    fields = {}
    for name in old.fields.keys() | new.fields.keys():
        first, second = (invocation.fields.get(name, _UNKNOWN) for invocation in (old, new))
        value = first.value if first.value == second.value else None
        fields[name] = Term(value, first.origins | second.origins)
    if fields == old.fields and old.tested <= new.tested and old.claimed <= new.claimed:
        return old
    return old._replace(
        fields=dict(sorted(fields.items())),
        tested=old.tested & new.tested,
        claimed=old.claimed & new.claimed,
    )


def _collect_polled_columns(poller: Operation) -> set[str]:
    assert poller.poll is not None
    nodes = iter_nodes(iter_conjuncts(poller.poll.where))
    return {*poller.input.identity, *(node.name for node in nodes if isinstance(node, RowColumn))}


def _can_select(operation: Operation, write: Insert | Update, columns: Mapping[str, Term]) -> bool:
    """Tell whether `write`, which stores `columns`, can make a row match for a poller."""
    assert operation.poll is not None
    if isinstance(write, Insert):
        return True
    for test in iter_conjuncts(operation.poll.where):
        left, right = getattr(test, "left", None), getattr(test, "right", None)
        value = columns.get(left.name, _UNKNOWN).value if isinstance(left, RowColumn) else None
        is_literal = isinstance(value, Constant) and isinstance(right, Constant)
        if is_literal and getattr(test, "operator", None) == ("!=" if value == right else "=="):
            return False
    return not _collect_polled_columns(operation).isdisjoint(write.assignments)


def list_keying_reads(profile: ServiceProfile, name: str, table: str) -> list[Read]:
    """Return the reads of `table` from which the operation takes the key of a write to another."""
    steps = profile.footprints[name].steps
    keys = (s.key for s in steps if isinstance(s, Insert | Update) and s.table != table)
    parts = [part for key in keys for part in key if not isinstance(part, Constant | InputField)]
    if not parts:
        return []
    reads = (
        steps[use.step_index] for use in sorted(profile.get_data_flow(name).collect_uses(parts))
    )
    return [read for read in reads if isinstance(read, Read) and read.table == table]
