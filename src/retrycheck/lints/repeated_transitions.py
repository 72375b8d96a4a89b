"""A status that can return, while the work of its transition is keyed by only the entity."""

from collections import defaultdict
from collections.abc import Iterator

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import get_key
from retrycheck.analysis.reachability import collect_reached_steps, decide_condition
from retrycheck.lints.attempts import Attempt, StepInstance, map_literals
from retrycheck.lints.fan_out import guard_fan_out, map_relayed_work
from retrycheck.lints.repeated_work import Work, collect_keys
from retrycheck.lints.unwritten_rows import collect_shareable_fields
from retrycheck.model.expressions import BindingMember, Constant, Expression, RowColumn
from retrycheck.model.steps import Call, Publish, Read, Update, get_step_target
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.values import Scalar
from retrycheck.slices.values import Hazard


def iter_repeated_transitions(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """A return without opposite work only requeues the row, whose work is then meant to repeat."""
    return guard_fan_out(_iter_hazards(relations, profile, name), name, "owns_marks")


def _iter_hazards(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    footprint = profile.footprints[name]
    for update in footprint.steps if footprint.sends or footprint.externals else ():
        if not isinstance(update, Update) or update.bookkeeping:
            continue
        if not (reversals := list(_iter_reversals(profile, name, update))):
            continue
        own = StepInstance(Attempt(relations, name), update)
        keyed = [work for work in _list_work(own) if _has_entity_key(own, work)]
        for other, reversal in reversals if keyed else ():
            undoing = defaultdict[tuple[str, str], set[tuple[Constant, ...]]](set)
            for work in _list_work(StepInstance(Attempt(relations, other), reversal)):
                undoing[get_step_target(work.site.step), work.column].add(_list_literals(work))
            for work in keyed:
                # Opposite work has the same target, and differs in a literal such as the sign.
                literals = undoing.get((target := get_step_target(work.site.step), work.column))
                if not literals or literals == {_list_literals(work)}:
                    continue
                reason = (
                    f"After {other} has reversed its work on {target}, a further input repeats "
                    f"the transition of {update.table} under the same key, and passes for a "
                    "duplicate. Put the identity of the input, or a count of the transitions, "
                    "into each key and identity on the way to that work."
                )
                yield Hazard(name, "owns_marks", target, reason)


def _iter_reversals(
    profile: ServiceProfile, name: str, update: Update
) -> Iterator[tuple[str, Update]]:
    """Yield each update that replaces a literal of `update` by one from which that can run."""
    literals = map_literals(update.assignments)
    if not literals or not collect_shareable_fields(profile, name, update.key):
        return
    flow = profile.get_data_flow(name)
    for column, value in literals.items():
        is_status = profile.service.tables[update.table].columns[column].can_be_status
        if not is_status or _admits_value(flow, update, column, value):
            continue
        for other in sorted({writer for writer, _ in profile.table_writers[update.table]}):
            for step in profile.footprints[other].steps:
                if not isinstance(step, Update) or step.table != update.table:
                    continue
                earlier = map_literals(step.assignments).get(column, value)
                if (
                    earlier != value
                    and _admits_value(flow, update, column, earlier)
                    and _admits_value(profile.get_data_flow(other), step, column, value)
                    and not (other == name and flow.can_both_run(update, step))
                ):
                    yield other, step


def _admits_value(flow: DataFlow, update: Update, column: str, value: Scalar) -> bool:
    known: dict[Expression, Scalar] = {RowColumn(column): value}
    for read in flow.steps[: update.index]:
        if isinstance(read, Read) and (read.table, read.key) == (update.table, update.key):
            known[BindingMember(read.binding or "", column)] = value
    is_matched = decide_condition(flow, update.where or Constant(True), known) is not False
    return is_matched and update.index in collect_reached_steps(flow, known)


def _list_work(transition: StepInstance) -> list[Work]:
    attempt, update = transition
    sends = (
        site
        for site in attempt.list_sites()
        if isinstance(site.step, Publish | Call) and attempt.flow.can_both_run(site.step, update)
    )
    return [work for group in map_relayed_work(sends).values() for work in group]


def _has_entity_key(transition: StepInstance, work: Work) -> bool:
    """Tell whether a provider or a receiver deduplicates `work` by the row's key and literals."""
    entity = transition.get_row().key
    return any(
        key.holder[0] != "operation"
        and all(part in entity or isinstance(part, Constant) for part in key.parts)
        for key in collect_keys(work.site, {transition.attempt})
        if key.parts
    )


def _list_literals(work: Work) -> tuple[Constant, ...]:
    values = (*work.site.resolve_values(get_key(work.site.step)), *work.arguments.values())
    return tuple(value for value in values if isinstance(value, Constant))
