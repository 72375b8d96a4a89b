"""Gives the merged steps of two releases the `counts` of the steps that they stand for."""

from collections import Counter
from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Binding, Expression, InputField, iter_nodes
from retrycheck.model.intent import NO_COUNTS, Count, EffectKey, Intent, OperationCounts
from retrycheck.model.rewriting import map_count_expressions, map_operands, replace_operands
from retrycheck.model.steps import (
    Call,
    Let,
    Publish,
    Write,
    get_blocks,
    iter_count_expressions,
    iter_steps,
)
from retrycheck.rollout.merging import MergedSteps
from retrycheck.rollout.operations import (
    ConvertOperand,
    Steps,
    collect_defined_bindings,
    find_operation,
    get_used_binding,
    list_defined_bindings,
    normalize_operation,
    rename_binding,
)
from retrycheck.rollout.releases import Releases
from retrycheck.schema.requirements import get_service_name

_Values = dict[Expression, Expression]


def merge_counts(operation: Operation, merged: MergedSteps, releases: Releases) -> OperationCounts:
    """`operation` has the steps of `merged`. A step that both releases have counts as in the edit.

    A count is left out if the edit lacks its counter, or `operation` a value that it reads.
    """
    name, service = operation.name, releases.new.services.get(get_service_name(operation.name))
    new = service.counts.get(name, NO_COUNTS) if service else NO_COUNTS
    old = _rename_fields(get_base_counts(releases, name), releases.field_names.get(name, {}))
    old = resolve_removed_bindings(old, find_operation(releases.old, name))
    new = resolve_removed_bindings(new, find_operation(releases.new, name))
    names = {old_name: binding for binding, old_name in merged.old_bindings.items()}
    old = _map_operands(old, lambda operand: rename_binding(operand, names))
    own = new if find_operation(releases.new, name) else old
    counts, keys = [count for count in own.counts if count.index is None], list[EffectKey]()
    for step in iter_steps(operation.steps):
        old_index, new_index = merged.origins[step.index]
        source, index = (old, old_index) if new_index is None else (new, new_index)
        if index is not None and isinstance(step, Call | Publish | Write):
            counts += (replace(c, index=step.index) for c in source.counts if c.index == index)
            keys += (replace(k, index=step.index) for k in source.effect_keys if k.index == index)
    bindings = {None, *collect_defined_bindings(operation.steps)}

    def is_defined(*values: Expression) -> bool:
        return all(
            node.name in operation.input.fields
            if isinstance(node, InputField)
            else get_used_binding(node) in bindings
            for node in iter_nodes(values)
        )

    return OperationCounts(
        tuple(
            count
            for count in counts
            if _has_counter(releases.new.intent, count)
            and is_defined(*iter_count_expressions((count,)))
        ),
        tuple(key for key in keys if is_defined(*key.values)),
    )


def get_base_counts(releases: Releases, name: str) -> OperationCounts:
    base_name = releases.base_names.get(name, name)
    service = releases.base.services.get(get_service_name(base_name))
    return service.counts.get(base_name, NO_COUNTS) if service else NO_COUNTS


def resolve_removed_bindings(
    counts: OperationCounts, operation: Operation | None
) -> OperationCounts:
    """Replace each binding of one `let` that the normal form of `operation` lacks by its value."""
    if operation is None or counts == NO_COUNTS:
        return counts
    kept = collect_defined_bindings(normalize_operation(operation).steps)
    definition_counts = Counter(
        n for s in iter_steps(operation.steps) for n in list_defined_bindings(s)
    )
    removed = {name for name, count in definition_counts.items() if count == 1} - kept
    visible = dict(_iter_visible_values(operation.steps, removed, {}))
    return map_count_expressions(
        counts, lambda index, value: replace_operands(value, visible.get(index, {}))
    )


def _iter_visible_values(
    steps: Steps, names: set[str], values: _Values
) -> Iterator[tuple[int | None, _Values]]:
    """Yield the index of each step, with those of the bindings `names` that each path defines."""
    for step in steps:
        yield step.index, values
        for block in get_blocks(step):
            yield from _iter_visible_values(block, names, values)
        for name, value in step.bindings if isinstance(step, Let) else ():
            if name in names:
                values = values | {Binding(name): replace_operands(value, values)}


def _rename_fields(counts: OperationCounts, names: Mapping[str, str]) -> OperationCounts:
    fields: dict[Expression, Expression] = {InputField(a): InputField(b) for a, b in names.items()}
    return _map_operands(counts, lambda operand: fields.get(operand, operand))


def _map_operands(counts: OperationCounts, convert: ConvertOperand) -> OperationCounts:
    return map_count_expressions(counts, lambda _, value: map_operands(value, convert))


def _has_counter(intent: Intent, count: Count) -> bool:
    flow = intent.flows.get(count.flow)
    return flow is not None and count.counter in flow.counters and len(flow.key) == len(count.key)
