"""Finds the edits after which an external without `once_per` can get a further call.

Its obligation is unknown in both releases, so no verdict shows such an edit. A *source* is a call
of that external, or a step that gives an input to an operation with a source. Each source of the
edit must have one of its own in the base, and keep all of its guards.
"""

from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.analysis.footprints import get_output_channel, is_send
from retrycheck.model.declarations import Model, Operation
from retrycheck.model.escaping import quote_name
from retrycheck.model.expressions import Constant, Expression
from retrycheck.model.intent import NO_EFFECT
from retrycheck.model.steps import (
    Call,
    Delete,
    Insert,
    Step,
    Write,
    get_step_target,
    iter_steps,
    map_iterations,
)
from retrycheck.rollout.conditions import INPUT, ConditionMap, Operand, Term
from retrycheck.rollout.operations import get_work_target, normalize_operation
from retrycheck.rollout.reachability import Given, compute_reach
from retrycheck.rollout.releases import Releases
from retrycheck.rollout.routes import Routes, get_channel_of, is_same_work
from retrycheck.schema.intent import EFFECT_REQUIREMENT
from retrycheck.schema.requirements import get_service_name


class FurtherCall(NamedTuple):
    """`operation` has the step with `step_index`, because of which `external` can get the call."""

    external: str
    operation: str
    step_index: int
    reason: str

    @property
    def obligation_id(self) -> str:
        return f"{self.external}/{EFFECT_REQUIREMENT}"


class _Source(NamedTuple):
    """`guards` holds all that can keep `step` from running twice, and `cells` what they test."""

    operation: Operation
    step: Step
    externals: frozenset[str]
    guards: frozenset[object]
    input_guards: frozenset[Term]
    cells: frozenset[Operand]
    values: dict[str, bytes]


def iter_further_calls(releases: Releases) -> Iterator[FurtherCall]:
    if names := _collect_undeclared_externals(releases.new):
        yield from _SourceComparer(releases, names).iter_further_calls()


def _collect_undeclared_externals(model: Model) -> set[str]:
    covered = {name for flow in model.intent.flows.values() for name in flow.covers}
    return {
        name
        for name, external in model.externals.items()
        if external.idempotency in ("none", "by_key")
        and not (name in covered or model.intent.effects.get(name, NO_EFFECT).once_per)
    }


class _SourceFinder:
    """The sources of one release, for the externals with `names`."""

    def __init__(self, routes: Routes, names: set[str]) -> None:
        self.routes, self._names = routes, names
        self._sources: dict[str, list[_Source]] = {}

    def list_sources(self, operation: Operation) -> list[_Source]:
        if operation.name not in self._sources:
            self._sources[operation.name] = list(self._iter_sources(operation))
        return self._sources[operation.name]

    def _iter_sources(self, operation: Operation) -> Iterator[_Source]:
        if self._names.isdisjoint(self.routes.collect_externals(operation)):
            return
        normal = normalize_operation(operation)
        conditions, iterations = ConditionMap(normal), map_iterations(normal.steps)
        for step in (
            step for step in iter_steps(normal.steps) if step.index in conditions.branches
        ):
            if any(item.position for item in iterations.get(step.index, ())):
                continue
            if externals := self._collect_called(step, normal) & self._names:
                yield _describe_source(normal, step, externals, conditions)

    def _collect_called(self, step: Step, operation: Operation) -> frozenset[str]:
        """Return the externals that `step` calls, or an operation downstream of it."""
        routes = self.routes
        if is_send(step):
            return routes.collect_channel_externals(get_output_channel(step))
        if isinstance(step, Write):
            pollers = routes.list_step_receivers(step, operation)
            enabled = (poller for poller in pollers if _can_enable(step, poller, routes.model))
            return frozenset[str]().union(*map(routes.collect_externals, enabled))
        return frozenset([step.target] if isinstance(step, Call) and not step.bookkeeping else ())


def _get_stored_values(write: Write) -> list[tuple[str, Expression]]:
    values = getattr(write, "values", {}), getattr(write, "assignments", None) or {}
    return [item for mapping in values for item in mapping.items()]


def _can_enable(write: Write, poller: Operation, model: Model) -> bool:
    """Tell whether `write` can make its row match the `where` of `poller`."""
    assert poller.poll is not None
    if isinstance(write, Delete):
        return False
    polled = ConditionMap(replace(poller, steps=())).describe_expression
    where = poller.poll.where
    tested = {item.member for item in polled(where, write.table).operands} if where else set()
    stored = [item for item in _get_stored_values(write) if item[0] in tested]
    givens = (
        Given(n, v.value, write.table) if isinstance(v, Constant) else None for n, v in stored
    )
    return isinstance(write, Insert) or any(compute_reach(poller, model, g).work for g in givens)


def _describe_source(
    operation: Operation, step: Step, externals: frozenset[str], conditions: ConditionMap
) -> _Source:
    terms = conditions.branches[step.index] | conditions.exclusions[step.index]
    if isinstance(step, Write):
        terms |= {conditions.describe_statement(step)}
    on_input = {t for t in terms if t.operands and all(o.owner == INPUT for o in t.operands)}
    key = map(conditions.describe_expression, getattr(step, "key", ()))
    cells = frozenset[Operand]().union(*(term.operands for term in (*terms, *key)))
    guards: set[object] = set(terms - on_input)
    for write in iter_steps(operation.steps):
        if isinstance(write, Write) and write.index in conditions.branches:
            for record in _iter_records(write, cells, conditions):
                guards.add(record)
                guards.update((record, term) for term in conditions.branches[write.index] - terms)
                guards.update([(record, "precedes")] * (write.index < step.index))
    if not getattr(step, "retry", False):
        guards.add("no retry")
    if getattr(step, "outbox", None):
        guards.add("outbox")
    sent = (
        {} if isinstance(step, Call) and not step.calls_operation else getattr(step, "values", {})
    )
    values = {name: conditions.describe_expression(item).digest for name, item in sent.items()}
    return _Source(
        operation, step, externals, frozenset(guards), frozenset(on_input), cells, values
    )


def _iter_records(
    write: Write, cells: frozenset[Operand], conditions: ConditionMap
) -> Iterator[object]:
    """Describe each way in which `write` changes one of `cells`."""
    if not isinstance(write, Delete):
        key = tuple(conditions.describe_expression(part).digest for part in write.key)
        if isinstance(write, Insert) and Operand(write.table) in cells:
            yield write.table, key
        for name, value in _get_stored_values(write):
            if Operand(write.table, name) in cells:
                yield write.table, key, name, conditions.describe_expression(value, write.table)


class _SourceComparer:
    def __init__(self, releases: Releases, names: set[str]) -> None:
        self._releases = releases
        self._removed_names = releases.old.externals.keys() - releases.new.externals.keys()
        self._old = _SourceFinder(releases.old_routes, names | self._removed_names)
        self._new = _SourceFinder(releases.new_routes, names)

    def iter_further_calls(self) -> Iterator[FurtherCall]:
        by_input = defaultdict[object, tuple[list[Operation], list[Operation]]](lambda: ([], []))
        for old, new in self._releases.changed_operations.values():
            for side, operation in enumerate((old, new)):
                if operation and (old or not self._has_only_new_senders(operation)):
                    table = operation.poll and (
                        get_service_name(operation.name),
                        operation.poll.table,
                    )
                    by_input[table or get_channel_of(operation)][side].append(operation)
        for operations in by_input.values():
            yield from self._iter_unpaired_sources(*operations)
        for old, new in self._releases.changed_operations.values():
            if new is not None:
                yield from self._iter_new_resets(old, new)

    def _has_only_new_senders(self, operation: Operation) -> bool:
        """Each of those senders has a source that must replace one of the base."""
        if (channel := get_channel_of(operation)) is None:
            return False
        is_new = not self._old.routes.list_receivers(channel)
        is_new &= not self._old.routes.list_sends(channel)
        return is_new and bool(self._new.routes.list_sends(channel))

    def _iter_unpaired_sources(
        self, old: list[Operation], new: list[Operation]
    ) -> Iterator[FurtherCall]:
        """All these operations have one input, so a source can move between them."""
        sources = [source for operation in new for source in self._new.list_sources(operation)]
        unpaired = [source for item in old if sources for source in self._old.list_sources(item)]
        is_only_route = len(sources) == 1 and self._is_only_root(sources[0].operation)
        unpaired.sort(key=_count_guards, reverse=True)
        # A source with few guards has few possible predecessors, so it selects first.
        for source in sorted(sources, key=_count_guards):
            guarded = (
                index
                for index, item in enumerate(unpaired)
                if item.guards <= source.guards
                and (is_only_route or item.input_guards <= source.input_guards)
                and self._is_similar(item, source)
            )
            if (index := next(guarded, None)) is not None:
                del unpaired[index]
                continue
            is_known = any(self._is_similar(item, source) for item in unpaired)
            change = "has lost or changed a guard" if is_known else "is new, or sends other values"
            yield from _create_calls(source, source.operation, source.step, change)

    def _is_similar(self, old: _Source, new: _Source) -> bool:
        """Tell whether both sources lead to the same calls, with the same values."""
        if _describe_target(old.step) == _describe_target(new.step):
            return all(new.values.get(name, value) == value for name, value in old.values.items())
        # The comparison of the reports tells a renamed external from a new one.
        if get_step_target(old.step) in self._removed_names and isinstance(new.step, Call):
            return not (new.step.calls_operation or new.step.target in self._releases.old.externals)
        if not new.externals <= old.externals:
            return False
        leaves = (
            {
                leaf
                for leaf in finder.routes.collect_leaves(source.step, source.operation)
                if leaf.target in new.externals or leaf.is_truncated
            }
            for finder, source in ((self._old, old), (self._new, new))
        )
        return is_same_work(*leaves)

    def _is_only_root(self, operation: Operation) -> bool:
        """A condition on the input of such an operation divides no inputs between two calls."""
        channel, routes = get_channel_of(operation), self._new.routes
        if channel is None or routes.list_sends(channel):
            return False
        return sum(bool(self._new.list_sources(o)) for o in routes.list_receivers(channel)) == 1

    def _iter_new_resets(self, old: Operation | None, new: Operation) -> Iterator[FurtherCall]:
        """Yield a call for each new write after which a guard may let its source run again."""
        known = _map_writes(old)
        for change, write in _map_writes(new).items():
            if _has_more_conditions(change, known):
                continue
            cell, value, _ = change
            for source in self._guarded_sources[get_service_name(new.name), cell.owner]:
                if self._can_reset(source, cell, value, new):
                    target = f"{_describe_target(source.step)} in {source.operation.name}"
                    yield from _create_calls(source, new, write, f"can reset a guard of {target}")

    def _can_reset(self, source: _Source, cell: Operand, value: object, writer: Operation) -> bool:
        if cell.member and cell not in source.cells:
            return False
        if not isinstance(value, Constant):
            # An operation's own record, such as the identifier of a winner, is part of its guard.
            return not (cell.member and writer.name == source.operation.name)
        model, given = self._releases.new, Given(cell.member, value.value, cell.owner)
        target = get_work_target(source.step, source.operation, model)
        return target is None or target in compute_reach(source.operation, model, given).work

    @cached_property
    def _guarded_sources(self) -> dict[tuple[str, str], list[_Source]]:
        """By service and table, the sources of existing operations whose guards read it."""
        sources = defaultdict[tuple[str, str], list[_Source]](list)
        releases = self._releases
        for service in filter(None, map(releases.new.services.get, releases.service_names)):
            for operation in service.operations.values():
                old = releases.changed_operations.get(operation.name, (operation,))[0]
                for source in self._new.list_sources(operation) if old else ():
                    for table in sorted({cell.owner for cell in source.cells}):
                        sources[service.name, table].append(source)
        return sources


def _count_guards(source: _Source) -> int:
    return len(source.guards) + len(source.input_guards)


# A cell, the literal or the digest that a write stores in it, and the conditions of that write.
_CellChange = tuple[Operand, object, frozenset[Term]]


def _map_writes(operation: Operation | None) -> dict[_CellChange, Write]:
    """Return the deletes, and the assignments to rows that exist."""
    writes: dict[_CellChange, Write] = {}
    if operation is None:
        return writes
    normal = normalize_operation(operation)
    conditions = ConditionMap(normal)
    for step in iter_steps(normal.steps):
        if not isinstance(step, Write) or (terms := conditions.branches.get(step.index)) is None:
            continue
        if isinstance(step, Delete):
            writes[Operand(step.table), None, terms] = step
        elif not isinstance(step, Insert) or step.on_conflict == "update":
            for name, value in _get_stored_values(step):
                term = conditions.describe_expression(value, step.table)
                stored = value if isinstance(value, Constant) else term
                writes[Operand(step.table, name), stored, terms] = step
    return writes


def _has_more_conditions(change: _CellChange, known: dict[_CellChange, Write]) -> bool:
    return any(other[:2] == change[:2] and other[2] <= change[2] for other in known)


def _describe_target(step: Step) -> str:
    return f"`{type(step).__name__.lower()}: {get_step_target(step)}`"


def _create_calls(
    source: _Source, operation: Operation, step: Step, change: str
) -> Iterator[FurtherCall]:
    for name in sorted(source.externals):
        reason = (
            f"{_describe_target(step)} in {operation.name} {change}, so {name} may get a further "
            f"call; declare `externals.{quote_name(name)}.once_per`, to check that"
        )
        yield FurtherCall(name, operation.name, step.index, reason)
