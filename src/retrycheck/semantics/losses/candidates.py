"""Selects, from the steps alone, the slices whose serial runs `solver.serial_losses` compares."""

from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Binary, Binding, BindingMember, Exists
from retrycheck.model.steps import (
    Call,
    If,
    Insert,
    Let,
    PrefixRead,
    Publish,
    Step,
    TableStatement,
    Write,
    get_expressions,
    iter_steps,
)
from retrycheck.model.targets import get_qualified_target
from retrycheck.plan.continuations import map_effect_times
from retrycheck.plan.data_flows import DataFlow
from retrycheck.plan.footprints import compute_footprint
from retrycheck.plan.hazards.cell_accesses import AccessAnalysis, Cell, can_overlap
from retrycheck.plan.slices import Slice
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.execution.providers import list_working_steps
from retrycheck.semantics.losses.serial_slices import convert_poller
from retrycheck.semantics.losses.shared_marks import Rival, iter_rivals
from retrycheck.semantics.properties.checks import get_monitor_kind
from retrycheck.semantics.properties.findings import Executable


class Candidates(NamedTuple):
    """`twin_steps` has, by peer, pairs of an own step and one of that peer with the same target."""

    can_erase_value: bool = False
    rivals: tuple[Rival, ...] = ()
    twin_steps: tuple[tuple[str, tuple[tuple[int, int], ...]], ...] = ()


def find_candidates(slice_: Slice) -> Candidates:
    """Step indexes are those of `convert_poller`."""
    monitor = get_monitor_kind(slice_.goal)
    if monitor == "recoverability":
        return Candidates(_can_erase_value(slice_), tuple(iter_rivals(slice_)))
    if monitor == "idempotency" and slice_.peers:
        return Candidates(twin_steps=tuple(_iter_twin_steps(slice_)))
    return Candidates()


def _can_erase_value(slice_: Slice) -> bool:
    """Tell whether a step uses what was seen of a table before a commit to it, after that."""
    if not compute_footprint(slice_.operation).written_tables:
        return False
    operation = convert_poller(slice_, slice_.operation)
    steps, times = list(iter_steps(operation.steps)), map_effect_times(operation)
    effects = [step for step in steps if isinstance(step, Executable)]
    target_counts = Counter(map(get_qualified_target, list_working_steps(slice_, operation)))
    definitions = Counter(n for step in steps if isinstance(step, Let) for n, _ in step.bindings)
    conditions = [step.condition for step in steps if isinstance(step, If)]
    flow = DataFlow(operation)
    for effect in effects:
        writes = [
            e for e in effects if isinstance(e, Write) and times[e.index] < times[effect.index]
        ]
        nodes = list(flow.iter_nodes(get_expressions(effect) if writes else ()))
        is_chosen = any(isinstance(n, Binding) and definitions[n.name] > 1 for n in nodes)
        if writes and (is_chosen or target_counts[get_qualified_target(effect)] > 1):
            nodes += flow.iter_nodes(conditions)
        names = {n.binding for n in nodes if isinstance(n, BindingMember | Exists)}
        names.update(n.name for n in nodes if isinstance(n, Binding))
        if any(
            source.table == write.table and source.index <= times[write.index]
            for source in steps
            if isinstance(source, TableStatement | PrefixRead) and source.binding in names
            for write in writes
        ):
            return True
    return False


def _iter_twin_steps(slice_: Slice) -> Iterator[tuple[str, tuple[tuple[int, int], ...]]]:
    """The peer's step has to test a cell that the operation can write without its own step."""
    written_tables = compute_footprint(slice_.operation).written_tables
    peers = [
        peer
        for peer in slice_.peers
        if peer.name not in (*slice_.goal.joined, *slice_.continuations)
        if not written_tables.isdisjoint(compute_footprint(peer).accessed_tables)
    ]
    earlier_cells = dict(_iter_earlier_cells(slice_)) if peers else {}
    for peer in (convert_poller(slice_, each) for each in peers if earlier_cells):
        twins = [
            (index, twin)
            for twin in _list_additive_steps(slice_, peer)
            for index, target in earlier_cells
            if target == get_qualified_target(twin)
        ]
        if not twins:
            continue
        analysis = AccessAnalysis(peer, DataFlow(peer), slice_.tables, {})
        pairs = tuple(
            (index, twin.index)
            for index, twin in twins
            if any(
                can_overlap(tested, written)
                for tested in analysis.collect_guards(twin)[0] | analysis.collect_tests(twin)[0]
                for written in earlier_cells[index, get_qualified_target(twin)]
            )
        )
        if pairs:
            yield peer.name, pairs


def _iter_earlier_cells(slice_: Slice) -> Iterator[tuple[tuple[int, object], set[Cell]]]:
    """Yield the index and target of a step, and the cells that an attempt can write without it."""
    operation = convert_poller(slice_, slice_.operation)
    flow, times = DataFlow(operation), map_effect_times(operation)
    analysis = AccessAnalysis(operation, flow, slice_.tables, {})
    writes = {
        step.index: {each.cell for each in analysis.iter_writes(step)}
        for step in flow.steps
        if isinstance(step, Write)
    }
    for step in _list_additive_steps(slice_, operation):
        conditions, cells = set(flow.list_conditions(step)), set[Cell]()
        for index in writes.keys() - {step.index}:
            is_tied = times[index] >= times[step.index] and getattr(step, "where", None) is None
            if not (is_tied and conditions.issubset(flow.list_conditions(flow.steps[index]))):
                cells |= writes[index]
        if cells:
            yield (step.index, get_qualified_target(step)), cells


def _list_additive_steps(slice_: Slice, operation: Operation) -> list[Executable]:
    """Return the steps whose work adds to that of another, and is never undone."""
    steps = list_working_steps(slice_, operation)
    undone = {index for step in steps for index in step.compensates}
    return [
        step
        for step in steps
        if step.index not in undone and not step.compensates
        if isinstance(step, Call | Publish | Insert) or has_arithmetic(step)
    ]


def has_arithmetic(step: Step) -> bool:
    """Tell whether `step` assigns a sum or a difference to a column of an existing row."""
    values = get_updates(step).values()
    return any(isinstance(each, Binary) and each.operator in ("+", "-") for each in values)
