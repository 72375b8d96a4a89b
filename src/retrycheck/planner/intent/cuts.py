"""Finds the operations and steps that can influence the counts of a goal (docs/flows.md)."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.analysis.footprints import RowPattern, get_input_channel
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import InputField, RowColumn, iter_nodes
from retrycheck.model.intent import Count
from retrycheck.model.steps import (
    Call,
    Lock,
    Lookup,
    Publish,
    Step,
    Write,
    iter_count_expressions,
    iter_steps,
    map_steps,
)
from retrycheck.planner.intent.data_conditions import abstract_conditions
from retrycheck.planner.intent.null_values import NullAnalysis, NullLocation
from retrycheck.planner.intent.step_cuts import PRESENCE, Demands, StepCut, can_share_key
from retrycheck.planner.intent.views import RunView
from retrycheck.schema.facts import KeyFields
from retrycheck.schema.requirements import get_service_name

# The counts of a goal, by operation.
Counts = Mapping[str, Sequence[Count]]

# The cut examines no more operations than this.
_MAX_VISITED_COUNT = 400


class Cut(NamedTuple):
    """`operations` have only their kept steps, with their counts and their original indexes.

    Each input of `driven` can influence a count. The others run only for the calls of these.
    """

    operations: dict[str, Operation]
    driven: frozenset[str]


def cut_model(view: RunView, counts: Counts, max_operation_count: int) -> Cut | None:
    """Return `None` if the cut has more than `max_operation_count` operations."""
    return _ModelCutter(view, counts, is_abstract=False).compute_cut(max_operation_count)


def cut_abstract_model(
    view: RunView, counts: Counts, max_operation_count: int, exact_cut: Cut | None
) -> Cut | None:
    """Return the cut without the data conditions of wide operations, if `exact_cut` has any."""
    operations = exact_cut.operations.values() if exact_cut else ()
    if operations and all(abstract_conditions(view, item) is item for item in operations):
        return None
    return _ModelCutter(view, counts, is_abstract=True).compute_cut(max_operation_count)


def add_counts(operation: Operation, counts: Iterable[Count]) -> Operation:
    by_index = defaultdict[int | None, tuple[Count, ...]](tuple)
    for count in counts:
        by_index[count.index] += (replace(count, index=None),)

    def add_own_counts(step: Step) -> Step:
        is_counted = isinstance(step, Write | Publish | Call) and step.index in by_index
        return replace(step, counts=by_index[step.index]) if is_counted else step

    return replace(operation, steps=map_steps(operation.steps, add_own_counts))


class _ModelCutter:
    """Cuts each visited operation again until no demand grows."""

    def __init__(self, view: RunView, counts: Counts, is_abstract: bool) -> None:
        self._view, self._counts, self._is_abstract = view, counts, is_abstract
        self._demands = Demands()
        self._nulls: set[NullLocation] = set()
        self._visited: dict[str, Operation] = {}
        self._cuts: dict[str, StepCut] = {}
        self._driven: set[str] = set()
        self._queue: list[str] = []

    def compute_cut(self, max_operation_count: int) -> Cut | None:
        self._drive_operations(name for name in sorted(self._counts) if self._counts[name])
        size = None
        while size != (size := self._count_items()):
            for name in self._queue:
                self._cut_operation(name)
                if len(self._driven) > max_operation_count or len(self._queue) > _MAX_VISITED_COUNT:
                    return None
        names = sorted(self._driven)
        for name in names:
            steps = iter_steps(self._cuts[name].steps)
            targets = {s.target for s in steps if isinstance(s, Call) and s.calls_operation}
            names += sorted(targets.difference(names))
        operations = {
            n: replace(self._visited[n], steps=self._cuts[n].steps) for n in sorted(names)
        }
        return (
            Cut(operations, frozenset(self._driven)) if len(names) <= max_operation_count else None
        )

    def _count_items(self) -> int:
        return self._demands.count_items() + sum(map(len, (self._nulls, self._queue, self._driven)))

    def _drive_operations(self, names: Iterable[str]) -> None:
        for name in names:
            self._visit_operation(name)
            self._driven.add(name)

    def _visit_operation(self, name: str) -> None:
        if name not in self._visited:
            operation = self._view.get_profile(name).service.operations[name]
            operation = add_counts(operation, self._counts.get(name, ()))
            if self._is_abstract:
                operation = abstract_conditions(self._view, operation)
            self._visited[name] = operation
            self._queue.append(name)

    def _cut_operation(self, name: str) -> None:
        plan, operation, demands = self._view.get_plan(name), self._visited[name], self._demands
        failing_steps = NullAnalysis(plan.profile, name, self._nulls).failing_steps
        self._cuts[name] = cut = StepCut(
            plan.profile, operation, plan.context.externals, demands, failing_steps
        )
        for callee in plan.profile.footprints[name].callees:
            self._visit_operation(callee)
        if cut.steps and operation.kind == "request":
            demands.callees.add(name)
        self._drive_operations([name] * cut.has_effect)
        if name in self._driven and operation.poll is None:
            demands.channels.add(channel := get_input_channel(operation))
            self._drive_operations(self._view.list_senders(channel))
        self._demand_fields(operation, cut)
        self._drive_operations(self._iter_writers(name))
        self._drive_operations(self._iter_lock_holders(name, cut))
        for step in cut.key_steps:
            sharers = list(self._iter_key_sharers(name, step))
            demands.calls.update(sharers)
            self._drive_operations(other for other, _ in sharers)

    def _demand_fields(self, operation: Operation, cut: StepCut) -> None:
        """The identity, a route and an order tell inputs apart although no step uses them."""
        start_counts = tuple(c for c in self._counts.get(operation.name, ()) if c.index is None)
        nodes = iter_nodes(iter_count_expressions(start_counts))
        fields = {*cut.fields, *operation.input.identity}
        fields.update(node.name for node in nodes if isinstance(node, InputField))
        for fact in self._view.get_plan(operation.name).context.operation_facts[operation.name]:
            fields.update(fact.value.key if isinstance(fact.value, KeyFields) else ())
        if (poll := operation.poll) is None:
            self._demands.fields[get_input_channel(operation)].update(fields)
            return
        tested = iter_nodes(filter(None, [poll.where]))
        fields.update(node.name for node in tested if isinstance(node, RowColumn))
        cells = self._demands.cells[get_service_name(operation.name), poll.table]
        cells.update((RowPattern(poll.table, ()), column) for column in (PRESENCE, *fields))

    def _iter_writers(self, name: str) -> Iterator[str]:
        """Yield those that change an observed cell. Any writer can store a `null` for another."""
        profile = self._view.get_profile(name)
        service = profile.service.name
        for table in sorted(profile.footprints[name].accessed_tables):
            for writer in sorted({other for other, _ in profile.table_writers.get(table, ())}):
                if writer in self._driven:
                    continue
                NullAnalysis(profile, writer, self._nulls)
                if any(
                    isinstance(step, Write) and self._demands.is_changed_by(service, step)
                    for step in profile.footprints[writer].steps
                ):
                    yield writer

    def _iter_lock_holders(self, name: str, cut: StepCut) -> Iterator[str]:
        """Another holder matters only if a step can find the lock busy, or wait for it for good."""
        locks = [step for step in iter_steps(cut.steps) if isinstance(step, Lock)]
        for other, footprint in self._view.get_profile(name).footprints.items() if locks else ():
            if any(
                own.name == step.name and (own.on_busy is not None or step.lifetime == "unlimited")
                for own in locks
                for step in footprint.steps
                if isinstance(step, Lock)
            ):
                yield other

    def _iter_key_sharers(self, name: str, step: Call | Lookup) -> Iterator[tuple[str, int]]:
        """The keys of other services are assumed to differ, unless the step counts or looks up."""
        is_global = isinstance(step, Lookup) or bool(step.counts)
        if is_global:
            calls = [(call.operation, call.step) for call in self._view.list_calls(step.target)]
        else:
            footprints = self._view.get_profile(name).footprints.items()
            calls = [(n, s) for n, item in footprints for s in item.steps if isinstance(s, Call)]
        return ((other, call.index) for other, call in calls if can_share_key(step, call))
