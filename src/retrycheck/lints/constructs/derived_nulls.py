"""Arguments of `derive` that can be `null`.

Each argument becomes a part of a key, and a key with `null` matches no row. A hash has a value.
"""

from collections.abc import Iterator

from retrycheck.analysis.footprints import get_key, is_send
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.model.constructs.derived_slots import is_argument_part
from retrycheck.model.expressions import Binding, BindingMember, Constant, Expression, InputField
from retrycheck.model.steps import (
    Insert,
    PrefixRead,
    Read,
    Return,
    Step,
    TableStatement,
    Update,
    get_step_target,
)
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_null_arguments(_: object, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    for step in profile.footprints[name].steps:
        for value in _iter_arguments(profile, step):
            if _can_be_null(profile, name, step, value):
                reason = (
                    f"An argument of a `derive` for {get_step_target(step) or 'its result'} can be "
                    "null, and no check covers such an identifier. Test the argument for `null` "
                    "first, and pass a literal in that branch."
                )
                yield Hazard(name, "runs_as_modelled", get_step_target(step) or name, reason)


def _iter_arguments(profile: ServiceProfile, step: Step) -> Iterator[Expression]:
    """Yield those that `step` stores, sends to an operation, or has in the key of a row."""
    parts: list[tuple[str, Expression]] = []
    if isinstance(step, TableStatement | PrefixRead):
        parts += zip(profile.service.tables[step.table].key, get_key(step), strict=False)
    if isinstance(step, Insert | Update):
        parts += (step.assignments or {}).items()
    if isinstance(step, Insert | Return) or is_send(step):
        parts += getattr(step, "values", {}).items()
    return (value for part, value in parts if is_argument_part(part))


def _can_be_null(profile: ServiceProfile, name: str, step: Step, value: Expression) -> bool:
    """The part of a stored or received identifier was an argument where that was derived."""
    flow = profile.get_data_flow(name)
    if step.index not in collect_reached_steps(flow, {value: None}):
        return False
    match value:
        case Constant(literal):
            return literal is None
        case InputField(field):
            return not is_argument_part(field) and field in profile.collect_nullable_fields(name)
        case Binding(binding):
            return any(_can_be_null(profile, name, step, v) for v in flow.list_values(binding))
        case BindingMember(member=member) if not is_argument_part(member):
            reads = (flow.steps[use.step_index] for use in flow.collect_uses([value]))
            tables = (profile.service.tables[r.table] for r in reads if isinstance(r, Read))
            columns = filter(None, (table.columns.get(member) for table in tables))
            return any(each.optional or None in each.literals for each in columns)
    return False
