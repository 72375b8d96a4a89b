"""Finds the operations and steps that can influence the counts of a goal.

The cut keeps these steps:

- A counted step, and what decides whether and how it runs: the `if` around it, an earlier `return`,
  the read that it uses, its lock.
- What gives a kept operation an input: each publish to its topic, each call of it.
- What changes something that a kept step observes: a write of a used column, an insert or a delete;
  another call under its provider key; the holder of a lock with `on_busy`.
- A step of a kept operation or of its callees that can fail without a fault: `fail`, an insert that
  can conflict, arithmetic on `null`, a key that can be refused, a statement above `read_committed`,
  a lock that can block for good.

Literals tell rows, provider keys and branches apart, also those that a sender gives a field. So the
other users of a platform service or a busy topic stay out if they send another literal, such as a
`purpose` or a `type`, or an identifier from a root's field with another `namespace`. A message that
can fail for good stays in, unless its topic has `ordering: none`. A callee that changes nothing
observed runs only for the kept calls.
"""

from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.analysis.footprints import get_input_channel
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import InputField, RowColumn, iter_nodes
from retrycheck.model.intent import Count
from retrycheck.model.steps import (
    Call,
    Publish,
    Step,
    Write,
    iter_count_expressions,
    iter_steps,
    map_steps,
)
from retrycheck.planner.intent.data_conditions import abstract_conditions, is_wide
from retrycheck.planner.intent.demands import PRESENCE, Demands
from retrycheck.planner.intent.free_failures import add_failures, handles_errors
from retrycheck.planner.intent.null_values import NullLocation
from retrycheck.planner.intent.roots import find_roots
from retrycheck.planner.intent.shared_quantities import abstract_quantities
from retrycheck.planner.intent.shared_rows import abstract_shared_rows
from retrycheck.planner.intent.step_cuts import StepCut
from retrycheck.planner.intent.views import RunView
from retrycheck.schema.facts import Fact, KeyFields
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import compute_digest

# The counts of a goal, by operation.
Counts = Mapping[str, Sequence[Count]]
_Abstraction = Callable[[RunView, Operation], Operation]

MAX_OPERATION_COUNT = 48
# The cut examines no more operations than this.
_MAX_VISITED_COUNT = 400
# In a smaller cut, the product of two roots that share a quantity is small.
_MIN_SAGA_OPERATION_COUNT = 6
# In a larger cut, the retries after free failures multiply more than the removed steps did.
_MAX_FAILING_OPERATION_COUNT = 4


class Cut(NamedTuple):
    """`operations` have only their kept steps, with their counts and their original indexes.

    An input of `driven` can influence a count. The others run only for the calls of these.
    No attempt of the subscribers in `infallible` fails without a fault.
    """

    operations: dict[str, Operation]
    driven: frozenset[str]
    roots: frozenset[str]
    has_free_failures: bool = False
    infallible: frozenset[str] = frozenset()


def cut_model(view: RunView, counts: Counts, open_topics: Container[str]) -> Cut | None:
    """Return `None` if the cut has more than `MAX_OPERATION_COUNT` operations."""
    return _ModelCutter(view, counts, open_topics, None).compute_cut()


def iter_abstract_cuts(
    view: RunView, counts: Counts, open_topics: Container[str], exact_cut: Cut | None
) -> Iterator[Cut]:
    """Yield cuts that each have all executions of the one before, and differ from it."""
    abstractions: list[_Abstraction] = [abstract_conditions]
    if exact_cut is None or len(exact_cut.operations) >= _MIN_SAGA_OPERATION_COUNT:
        abstractions.append(abstract_quantities)
    operations = list(exact_cut.operations.values()) if exact_cut else []
    previous_operations, previous_cut = operations, exact_cut
    for abstraction in abstractions:
        abstract_operations = [abstraction(view, item) for item in operations]
        if exact_cut is None or abstract_operations != previous_operations:
            cut = _ModelCutter(view, counts, open_topics, abstraction).compute_cut()
            if cut is not None and cut != previous_cut:
                yield cut
            previous_operations, previous_cut = abstract_operations, cut


def cut_without_failures(
    view: RunView, counts: Counts, open_topics: Container[str], exact_cut: Cut | None
) -> Cut | None:
    """Return a cut whose attempts can fail anywhere, so that it can prove no `final_state`."""
    if exact_cut is not None and not any(map(is_wide, exact_cut.operations.values())):
        return None
    cutter = _ModelCutter(view, counts, open_topics, abstract_shared_rows, keeps_failures=False)
    cut = cutter.compute_cut()
    if cut is None or len(cut.operations) > _MAX_FAILING_OPERATION_COUNT:
        return None
    if any(handles_errors(view.get_profile(n).service.operations[n]) for n in cut.operations):
        return None
    operations = {name: add_failures(item) for name, item in cut.operations.items()}
    return cut._replace(operations=operations, has_free_failures=True)


def add_counts(operation: Operation, counts: Iterable[Count]) -> Operation:
    by_index = defaultdict[int | None, tuple[Count, ...]](tuple)
    for count in counts:
        by_index[count.index] += (replace(count, index=None),)

    def add_own_counts(step: Step) -> Step:
        is_counted = isinstance(step, Write | Publish | Call) and step.index in by_index
        return replace(step, counts=by_index[step.index]) if is_counted else step

    return replace(operation, steps=map_steps(operation.steps, add_own_counts))


def _can_be_ordered(operation: Operation, facts: Iterable[Fact]) -> bool:
    """An absent `ordering` stands for each value."""
    unordered = Fact(("topics", operation.topic or "", "ordering"), "none")
    return operation.topic is not None and unordered not in facts


class _ModelCutter:
    """Cuts each visited operation again until no demand grows."""

    def __init__(
        self,
        view: RunView,
        counts: Counts,
        open_topics: Container[str],
        abstraction: _Abstraction | None,
        keeps_failures: bool = True,
    ) -> None:
        self._view, self._counts, self._keeps_failures = view, counts, keeps_failures
        self._open_topics, self._abstraction = open_topics, abstraction
        self._demands = Demands(n for n in counts if any(c.index is None for c in counts[n]))
        self._nulls: set[NullLocation] = set()
        self._visited: dict[str, Operation] = {}
        self._cuts: dict[str, StepCut] = {}
        self._driven: set[str] = set()
        self._queue: list[str] = []

    def compute_cut(self) -> Cut | None:
        counted = sorted(name for name in self._counts if self._counts[name])
        for name in counted:
            self._drive_operation(name)
        size, roots = None, find_roots(self._view, self._open_topics, ())
        while size != (size := self._count_items()):
            for name in self._queue:
                self._cut_operation(name)
                if len(self._queue) > _MAX_VISITED_COUNT:
                    return None
            roots = find_roots(self._view, self._open_topics, self._driven)
            if len(self._driven - roots.idle_operations) > MAX_OPERATION_COUNT:
                return None
            for name in roots.operations:
                self._demands.add_root_origins(self._visited[name])
        driven = (self._driven - roots.idle_operations).union(counted)
        names = sorted(driven)
        for name in names:
            steps = iter_steps(self._cuts[name].steps)
            targets = {s.target for s in steps if isinstance(s, Call) and s.calls_operation}
            names += sorted(targets.difference(names))
        if len(names) > MAX_OPERATION_COUNT:
            return None
        operations = {
            n: replace(self._visited[n], steps=self._cuts[n].steps) for n in sorted(names)
        }
        infallible = (n for n in names if operations[n].topic and not self._cuts[n].fallible_steps)
        return Cut(operations, frozenset(driven), roots.operations, False, frozenset(infallible))

    def _count_items(self) -> int:
        return self._demands.count_items() + sum(map(len, (self._nulls, self._queue, self._driven)))

    def _drive_operation(self, name: str) -> None:
        self._visit_operation(name)
        self._driven.add(name)
        if (operation := self._visited[name]).poll is None:
            self._demands.receivers[get_input_channel(operation)][name] = operation

    def _visit_operation(self, name: str) -> None:
        if name in self._visited:
            return
        counts = self._counts.get(name)
        key = name, self._abstraction, compute_digest(list(counts)) if counts else b""
        self._visited[name] = self._view.find_rewrite(key, partial(self._rewrite_operation, name))
        self._queue.append(name)

    def _rewrite_operation(self, name: str) -> Operation:
        operation = self._view.get_profile(name).service.operations[name]
        operation = add_counts(operation, self._counts.get(name, ()))
        return self._abstraction(self._view, operation) if self._abstraction else operation

    def _cut_operation(self, name: str) -> None:
        plan, operation, demands = self._view.get_plan(name), self._visited[name], self._demands
        failing_steps = self._view.spread_nulls(name, self._nulls)
        self._cuts[name] = cut = StepCut(
            plan.profile,
            operation,
            plan.context.externals,
            demands,
            failing_steps,
            self._keeps_failures,
        )
        for callee in plan.profile.footprints[name].callees:
            self._visit_operation(callee)
        if cut.steps and operation.kind == "request":
            demands.callees.add(name)
        if cut.fallible_steps and operation.kind == "request":
            demands.failing_callees.add(name)
        if _can_be_ordered(operation, plan.context.operation_facts[name]):
            demands.blocking_steps.update((name, index) for index in cut.fallible_steps)
        self._demand_fields(operation, cut)
        for other in dict.fromkeys(self._iter_candidates(name, cut)):
            if other not in self._driven and self._has_effect(other):
                self._drive_operation(other)

    def _has_effect(self, name: str) -> bool:
        """The senders of an operation matter only if it would be driven without them."""
        operation = self._view.get_profile(name).service.operations[name]
        return self._demands.has_effect(operation, has_only_roots=False) and (
            self._demands.has_effect(operation, has_only_roots=True)
            or bool(self._view.list_sending_services(get_input_channel(operation)))
        )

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
        cells.update(((), column) for column in (PRESENCE, *fields))

    def _iter_candidates(self, name: str, cut: StepCut) -> Iterator[str]:
        """Yield the operations that may give `name` an input, or change what it observes."""
        profile = self._view.get_profile(name)
        own = profile.footprints[name]
        yield name
        if name in self._driven:
            yield from self._view.list_senders(own.input_channel)
        for other, footprint in profile.footprints.items():
            if is_writer := not footprint.written_tables.isdisjoint(own.accessed_tables):
                self._view.spread_nulls(other, self._nulls)  # It can store a `null` for `name`.
            if is_writer or footprint.locks & own.locks or footprint.externals & own.externals:
                yield other
        for target in sorted(cut.shared_targets):
            yield from (call.operation for call in self._view.list_calls(target))
