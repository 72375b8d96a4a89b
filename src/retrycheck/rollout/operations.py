"""Queries on the steps of one operation, and rewrites of them."""

from collections.abc import Callable, Iterator, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.model.declarations import Model, Operation, Service
from retrycheck.model.expressions import (
    Binding,
    BindingMember,
    Exists,
    Expression,
    InputField,
    RowColumn,
    iter_nodes,
)
from retrycheck.model.rewriting import map_expressions, map_operands
from retrycheck.model.steps import (
    Call,
    Let,
    PrefixRead,
    Publish,
    Read,
    Step,
    TableStatement,
    Write,
    get_expressions,
    iter_steps,
    map_steps,
)
from retrycheck.model.targets import get_qualified_target
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.normalization import normalize_service

# Ends a name of the base that the edit uses for another table, operation or binding.
BASE_SUFFIX = "_of_base"

Steps = tuple[Step, ...]
ConvertOperand = Callable[[Expression], Expression]


class WorkTarget(NamedTuple):
    """`service` is that of a table, and empty in the other namespaces."""

    namespace: str
    name: str
    service: str = ""


def map_work(operation: Operation | None, model: Model) -> dict[WorkTarget, list[Step]]:
    """Return the steps of `operation` that can do work, by target."""
    work: dict[WorkTarget, list[Step]] = {}
    for step in iter_steps(operation.steps) if operation else ():
        if operation and (target := get_work_target(step, operation, model)):
            work.setdefault(target, []).append(step)
    return work


def get_work_target(step: Step, operation: Operation, model: Model) -> WorkTarget | None:
    if not isinstance(step, Write | Publish | Call) or step.bookkeeping:
        return None
    namespace, name = get_qualified_target(step)
    external = model.externals.get(name) if namespace == "external" else None
    if external is not None and external.idempotency == "read_only":
        return None
    return WorkTarget(namespace, name, get_service_name(operation.name) * (namespace == "table"))


def find_operation(model: Model, name: str) -> Operation | None:
    service = model.services.get(get_service_name(name))
    return None if service is None else service.operations.get(name)


def normalize_operation(operation: Operation) -> Operation:
    """Return the form that checks read, in which equivalent expressions are equal."""
    service = Service(get_service_name(operation.name), {}, {operation.name: operation}, b"")
    return normalize_service(service).operations[operation.name]


def get_local_name(qualified_name: str) -> str:
    return qualified_name.partition(".")[2]


def map_step_operands(step: Step, convert: ConvertOperand) -> Step:
    """Apply `convert` to the operands of `step` itself, and not to those of its nested steps."""
    return map_expressions(step, lambda expression: map_operands(expression, convert))


def substitute_in_steps(steps: Steps, replacements: Mapping[Expression, Expression]) -> Steps:
    return map_steps(steps, lambda s: map_step_operands(s, lambda x: replacements.get(x, x)))


def iter_operands(steps: Steps) -> Iterator[Expression]:
    return iter_nodes(item for step in iter_steps(steps) for item in get_expressions(step))


def get_binding(step: Step) -> str | None:
    """Return the `as` of `step`."""
    binding: str | None = getattr(step, "binding", None)
    return binding


def list_defined_bindings(step: Step) -> list[str]:
    if isinstance(step, Let):
        return [name for name, _ in step.bindings]
    return list(filter(None, [get_binding(step)]))


def collect_defined_bindings(steps: Steps) -> set[str]:
    return {name for step in iter_steps(steps) for name in list_defined_bindings(step)}


def get_used_binding(operand: Expression) -> str | None:
    if isinstance(operand, Binding):
        return operand.name
    return operand.binding if isinstance(operand, BindingMember | Exists) else None


def collect_used_bindings(steps: Steps) -> set[str]:
    return set(filter(None, map(get_used_binding, iter_operands(steps))))


def rename_binding(operand: Expression, names: Mapping[str, str]) -> Expression:
    if (name := get_used_binding(operand)) is None or name not in names:
        return operand
    member = "name" if isinstance(operand, Binding) else "binding"
    return replace(operand, **{member: names[name]})


def rename_bindings(steps: Steps, names: Mapping[str, str]) -> Steps:
    def rename_step(step: Step) -> Step:
        step = map_step_operands(step, lambda operand: rename_binding(operand, names))
        if isinstance(step, Let):
            return replace(step, bindings=tuple((names.get(n, n), v) for n, v in step.bindings))
        name = get_binding(step)
        return step if name is None else replace(step, binding=names.get(name, name))

    return map_steps(steps, rename_step) if names else steps


def collect_read_fields(operation: Operation) -> set[str]:
    return {item.name for item in iter_operands(operation.steps) if isinstance(item, InputField)}


def map_row_bindings(operation: Operation) -> dict[str, str]:
    """Return the table of each binding of a row."""
    reads = (step for step in iter_steps(operation.steps) if isinstance(step, Read))
    return {step.binding: step.table for step in reads if step.binding}


def collect_read_columns(operation: Operation) -> set[tuple[str, str]]:
    """Return the pairs of a table and a column that an expression of `operation` names."""
    tables, columns = map_row_bindings(operation), set[tuple[str, str]]()
    for step in iter_steps(operation.steps):
        for operand in iter_nodes(get_expressions(step)):
            if isinstance(operand, BindingMember) and operand.binding in tables:
                columns.add((tables[operand.binding], operand.member))
            elif isinstance(operand, RowColumn) and isinstance(step, TableStatement | PrefixRead):
                columns.add((step.table, operand.name))
    if (poll := operation.poll) is not None:
        operands = iter_nodes(filter(None, (poll.where, poll.abandoned)))
        names = {operand.name for operand in operands if isinstance(operand, RowColumn)}
        columns.update((poll.table, name) for name in names | collect_read_fields(operation))
    return columns
