"""The operations to which a message is handed on, and each of them as a subscriber of it.

A copy starts with three further steps. Two skip the messages that are filtered on the way. The
third reads the values that are no fields of the message, from a table that no step writes.
"""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.analysis.footprints import is_input_function
from retrycheck.analysis.handoffs import Handoff, HandoffSummary
from retrycheck.analysis.selectors import Selector
from retrycheck.model.declarations import FieldType, Operation, Table
from retrycheck.model.expressions import (
    Binary,
    BindingMember,
    Constant,
    Expression,
    InputField,
    Unary,
    join_conditions,
)
from retrycheck.model.intent import OperationCounts
from retrycheck.model.rewriting import (
    NO_INDEX,
    map_count_expressions,
    renumber_steps,
    replace_operands,
    substitute_operands,
)
from retrycheck.model.steps import If, Let, Read, Return, Step, map_steps
from retrycheck.model.type_channels import (
    add_type_suffix,
    fold_constants,
    remove_excluded_steps,
    remove_type_suffixes,
)
from retrycheck.schema.edits import Edit

_PREFIX_LENGTH = 3
_FALSE, _TRUE = Constant(False), Constant(True)
# No model can use this name for a binding or a table.
_SENT_VALUES = "sent values"


class Forwarding(NamedTuple):
    """The messages of `origin` that meet `conditions` give `target` an input with `values`.

    `origin` is a subscriber without steps. The step at `step_index` of `sender`, which is `origin`
    or a copy, hands them on. The `sender` of the subscriber for a job table is empty.
    `job` is the value of the selector of `target`, if that has one.
    """

    origin: Operation
    sender: str
    step_index: int
    target: str
    values: dict[str, Expression]
    conditions: tuple[Expression, ...] = ()
    type_filter: If | None = None
    job: str = ""

    @property
    def name(self) -> str:
        name = add_type_suffix(self.target, self.job) if self.job else self.target
        return add_type_suffix(name, self.origin.name)

    @property
    def fields(self) -> dict[Expression, Expression]:
        return {InputField(name): value for name, value in self.values.items()}


def format_job_topic(service: str, table: str) -> str:
    return add_type_suffix(table, service)


def iter_forwardings(
    origin: Operation, get_summary: Callable[[str], HandoffSummary], is_job: bool, splits_jobs: bool
) -> Iterator[Forwarding]:
    """Yield the first route to each worker. With `is_job`, `origin` stands for a poller."""
    fields: dict[str, Expression] = {name: InputField(name) for name in origin.input.fields}
    first = Forwarding(origin, "", NO_INDEX, origin.name, fields)
    found = list(_split_jobs(first, get_summary(origin.name).selector if splits_jobs else None))
    visited = {(each.target, each.job) for each in found}
    for outer in found:
        is_copied = is_job or outer is not first
        yield from [outer] * is_copied
        for handoff in get_summary(outer.target).handoffs:
            summary = get_summary(handoff.target)
            if not (handoff.is_work and summary.is_worker):
                continue
            inner = _follow_handoff(outer, handoff, outer.name if is_copied else origin.name)
            for each in _split_jobs(inner, summary.selector if splits_jobs else None):
                if (each.target, each.job) not in visited and _FALSE not in each.conditions:
                    visited.add((each.target, each.job))
                    found.append(each)


def _follow_handoff(outer: Forwarding, handoff: Handoff, sender: str) -> Forwarding:
    fields = outer.fields
    values = {name: replace_operands(value, fields) for name, value in handoff.values.items()}
    conditions = (fold_constants(replace_operands(c, fields), {}) for c in handoff.conditions)
    return Forwarding(
        outer.origin,
        sender,
        handoff.step_index,
        handoff.target,
        {
            name: value if is_input_function(value) else BindingMember(_SENT_VALUES, name)
            for name, value in values.items()
        },
        (*outer.conditions, *(c for c in conditions if is_input_function(c) and c != _TRUE)),
        outer.type_filter or handoff.type_filter,
    )


def _split_jobs(forwarding: Forwarding, selector: Selector | None) -> Iterator[Forwarding]:
    """Yield a copy for each job that a literal or a field of the message can select."""
    match selector and forwarding.values.get(selector.field):
        case Constant(value):
            yield forwarding._replace(job=str(value).replace(".", " "))
        case InputField() as field if selector:
            for each in map(Constant, selector.values):
                job = forwarding._replace(
                    values=forwarding.values | {selector.field: each},
                    conditions=(*forwarding.conditions, Binary("==", field, each)),
                )
                yield from _split_jobs(job, selector)
        case _:
            yield forwarding


def convert_callee(callee: Operation, forwarding: Forwarding) -> tuple[Operation, dict[str, Table]]:
    """Return the copy, and the table of its further values.

    Of the requirements of `callee`, it keeps those whose key is passed on as it is.
    """
    origin, fields = forwarding.origin, forwarding.fields
    requirements = dict(origin.requirements)
    for kind, requirement in callee.requirements.items():
        key = [fields.get(InputField(each)) for each in requirement.key]
        names = tuple(part.name for part in key if isinstance(part, InputField))
        if len(names) == len(key):
            requirements[kind] = replace(requirement, key=names)
    columns = {
        name: _convert_field_type(callee.input.fields[name])
        for name, value in forwarding.values.items()
        if isinstance(value, BindingMember)
    }
    table = add_type_suffix(_SENT_VALUES, f"{callee.name} {forwarding.job} of {origin.name}")
    identity = tuple(map(InputField, origin.input.identity))
    read = Read(NO_INDEX, table, identity, binding=_SENT_VALUES) if columns else Let(NO_INDEX, ())
    steps = map_steps(callee.steps, lambda step: substitute_operands(step, fields))
    steps = remove_excluded_steps(steps)
    steps = renumber_steps((*_create_guard(forwarding), read, *steps))[0]
    copy = replace(
        origin,
        name=forwarding.name,
        steps=steps,
        requirements=requirements,
        opt_outs=callee.opt_outs,
    )
    key_columns = tuple(f"{name} of the message" for name in origin.input.identity)
    return copy, {table: Table(key_columns, columns, "present")} if columns else {}


def _convert_field_type(field: FieldType) -> FieldType:
    """A column has no namespace, and neither of the kinds of a field alone."""
    if field.kind in ("unique", "sequence"):
        return FieldType("string" if field.kind == "unique" else "int")
    return replace(field, namespace="", message_types=())


def _create_guard(forwarding: Forwarding) -> tuple[Step, ...]:
    if not forwarding.conditions:
        return (Let(NO_INDEX, ()),) * 2
    if forwarding.type_filter and len(forwarding.conditions) == 1:
        return map_steps((forwarding.type_filter,), lambda step: replace(step, index=NO_INDEX))
    ending = Return(NO_INDEX, "filtered", rejected=True)
    return (If(NO_INDEX, Unary("not", join_conditions(forwarding.conditions)), (ending,)),)


def convert_counts(counts: OperationCounts, forwarding: Forwarding) -> OperationCounts:
    fields = forwarding.fields
    counts = map_count_expressions(counts, lambda _, value: replace_operands(value, fields))
    shifted = (
        each if each.index is None else replace(each, index=each.index + _PREFIX_LENGTH)
        for each in counts.counts
    )
    return OperationCounts(
        tuple(shifted),
        tuple(replace(key, index=key.index + _PREFIX_LENGTH) for key in counts.effect_keys),
    )


def restore_step_index(edit: Edit) -> Edit | None:
    """Let `edit` name the step of a callee in place of that of its copy, if it has that step."""
    if edit.step is None or edit.step.operation == remove_type_suffixes(edit.step.operation):
        return edit
    index = edit.step.index - _PREFIX_LENGTH
    return replace(edit, step=replace(edit.step, index=index)) if index >= 0 else None
