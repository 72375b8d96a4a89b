"""Asks about a send beside an update, if the send happens whatever the row holds or lacks."""

import functools
from collections.abc import Iterator, Sequence

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import is_send
from retrycheck.lints.declarations import settle_by_flow
from retrycheck.lints.questions.sites import is_applied_call, is_blind_write
from retrycheck.model.expressions import Constant
from retrycheck.model.intent import Count
from retrycheck.model.steps import Call, Publish, Read, Update, get_step_target
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.edits import declare_in_table
from retrycheck.slices.values import Hazard


def iter_ignored_rows(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    flow = profile.get_data_flow(name)
    for update in (s for s in flow.steps if isinstance(s, Update) and is_blind_write(flow, s)):
        for step in _iter_sends_beside(relations, flow, update):
            target = get_step_target(step)
            if not step.required and (contenders := _list_contender_fields(profile, name, update)):
                reason = (
                    f"Inputs that differ in {', '.join(contenders)} each set one status in "
                    f"{update.table}, and each send to {target}. If only the first may, test the "
                    "status in a `where`, and use the result. If each must, mark the send "
                    "`required`."
                )
                hazard = Hazard(name, "has_one_effect", target, reason)
                shares_row = functools.partial(_counts_by_row, update)
                yield settle_by_flow(relations, hazard, [(name, step.index)], shares_row=shares_row)
            is_announcement = isinstance(step, Publish) or (
                step.index > update.index and (is_send(step) or profile.footprints[name].is_request)
            )
            if is_announcement and _can_miss_unnoticed(profile, name, update):
                reason = (
                    f"It sends to {target} although its update of {update.table} may match no row. "
                    "Test the result."
                )
                service, condition = profile.service.name, "senders name only rows that exist"
                edit = declare_in_table(service, update.table, "initial", "present", condition)
                yield Hazard(name, "finds_row", target, reason).advise_edit(edit)


def _counts_by_row(update: Update, counts: Sequence[Count]) -> bool:
    """Tell whether all inputs that name one row of `update` count in one row of the flow."""
    return all(isinstance(part, Constant) or part in update.key for part in counts[0].key)


def _iter_sends_beside(
    relations: Relations, flow: DataFlow, update: Update
) -> Iterator[Call | Publish]:
    """Yield the work outside the service's tables that has each condition of `update`."""
    conditions = set(flow.list_conditions(update))
    for step in flow.steps:
        if (
            isinstance(step, Call | Publish)
            and (is_applied_call(relations, step) or (is_send(step) and not step.bookkeeping))
            and flow.can_both_run(update, step)
            and conditions <= set(flow.list_conditions(step))
        ):
            yield step


def _list_contender_fields(profile: ServiceProfile, name: str, update: Update) -> list[str]:
    """If `update` sets a status under a part of the input's identity, return the other parts."""
    flow, identity = profile.get_data_flow(name), profile.service.operations[name].input.identity
    columns, fields = profile.service.tables[update.table].columns, flow.collect_fields(update.key)
    sets_status = any(
        isinstance(flow.resolve_binding(value), Constant) and columns[column].can_be_status
        for column, value in update.assignments.items()
    )
    is_part = sets_status and not fields.isdisjoint(identity)
    return [field for field in identity if field not in fields] if is_part else []


def _can_miss_unnoticed(profile: ServiceProfile, name: str, update: Update) -> bool:
    flow = profile.get_data_flow(name)
    earlier = [
        step
        for step in flow.steps[: update.index]
        if not isinstance(step, Read) or any(flow.depends_on(later, step) for later in flow.steps)
    ]
    return not (
        update.binding
        or profile.service.tables[update.table].initial == "present"
        or profile.service.operations[name].poll
        or update.table in map(get_step_target, earlier)
    )
