"""Amounts that a version guard drops together with the state of a late input."""

from collections.abc import Iterable, Iterator

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.data_flows import is_marked_as_work
from retrycheck.lints.attempts import Attempt, StepInstance, TracedValue, iter_traced_fields
from retrycheck.lints.fan_out import FanOutError, iter_all_sites
from retrycheck.lints.repeated_work import AMOUNT, map_work
from retrycheck.lints.version_guards import (
    VersionGuard,
    create_skip_hazard,
    iter_silent_guards,
    needs_newer_version,
)
from retrycheck.model.expressions import InputField
from retrycheck.model.steps import Call, Insert, Publish, Step, get_step_target
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_guarded_amounts(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    operation = profile.service.operations[name]
    fields = operation.input.fields
    for guard in iter_silent_guards(relations, profile, name):
        key_fields = guard.flow.collect_fields(guard.write.key) | {guard.field}
        for step in filter(is_marked_as_work, guard.flow.steps):
            sent = guard.flow.collect_fields(getattr(step, "values", {}).values()) - key_fields
            amounts = {InputField(each) for each in sent if fields[each].kind == "int"}
            if (
                amounts
                and step is not guard.write
                and needs_newer_version(guard.flow, step, guard.column, InputField(guard.field))
                and _needs_each_amount(Attempt(relations, name), guard, step, amounts)
            ):
                yield create_skip_hazard(relations, profile, name, guard, get_step_target(step))


def _uses_field(fields: set[InputField], values: Iterable[TracedValue | None]) -> bool:
    return not fields.isdisjoint(iter_traced_fields(values))


def _needs_each_amount(
    attempt: Attempt, guard: VersionGuard, step: Step, amounts: set[InputField]
) -> bool:
    """Tell whether `step` sends one of `amounts`, or leads to an increment, call or row with it.

    All but an increment count only for an amount that the entity does not store as its state.
    """
    entity_key = set(StepInstance(attempt, guard.write).resolve_values(guard.write.key))

    def is_row_of_input(site: StepInstance) -> bool:
        return isinstance(site.step, Insert) and not entity_key.issuperset(site.get_row().key)

    state = {
        InputField(field)
        for write in guard.guarded_writes
        if not is_row_of_input(StepInstance(attempt, write))
        for field in guard.flow.collect_fields(get_assignments(write).values())
    }

    def needs_amount(site: StepInstance) -> bool:
        works = [work for group in map_work([site]).values() for work in group]
        is_record = (
            (site.step is step and isinstance(step, Publish))
            or (isinstance(site.step, Call) and bool(works))
            or (is_marked_as_work(site.step) and is_row_of_input(site))
        )
        return _uses_field(amounts, (work.arguments.get(AMOUNT) for work in works)) or (
            is_record and _uses_field(amounts - state, site.map_values().values())
        )

    def has_amount(site: StepInstance) -> bool:
        return not isinstance(site.step, Publish) or _uses_field(
            amounts, site.map_values().values()
        )

    try:
        return any(map(needs_amount, iter_all_sites([StepInstance(attempt, step)], has_amount)))
    except FanOutError:
        return True
