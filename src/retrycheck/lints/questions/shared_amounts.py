"""Asks about two subscribers that each add an amount of one message to one cell, by any route."""

from collections import defaultdict
from collections.abc import Hashable, Iterator, Mapping

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import get_key, is_send
from retrycheck.lints.questions.sites import (
    get_assignments,
    get_flow,
    get_profile,
    iter_increments,
    list_receivers,
)
from retrycheck.lints.repeated_jobs import list_subscribers
from retrycheck.model.expressions import Constant, Expression
from retrycheck.model.steps import Call, Insert, Publish, Update, get_step_target
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.views import derive_relation
from retrycheck.relations.work_limit import spend_work
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard

# By field of an operation's input, the field of the topic or the literal that it holds.
_Origins = Mapping[str, str | None]
# The qualified column, and what identifies the row and the amount.
_Posting = tuple[str, Hashable]
_Start = Call | Publish | Insert | Update


def iter_shared_amounts(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    topic = profile.service.operations[name].topic
    for start, posting in _iter_postings(relations, name) if topic else ():
        others = [other for other in _map_posters(relations, topic)[posting] if other != name]
        if others and not start.required:
            target = get_step_target(start)
            reason = (
                f"It and {others[0]} each add an amount of one message of {topic} to {posting[0]}. "
                f"Let only one of them do that. If both are intended, mark its step on {target} "
                "`required`."
            )
            yield Hazard(name, "has_one_effect", target, reason)


@derive_relation()
def _map_posters(relations: Relations, topic: str | None) -> dict[_Posting, tuple[str, ...]]:
    """Two subscribers of a posting are enough to name another one to each."""
    posters = defaultdict[_Posting, dict[str, None]](dict)
    for name in list_subscribers(relations, topic or ""):
        for _, posting in _iter_postings(relations, name):
            posters[posting][name] = None
    return {posting: tuple(names)[:2] for posting, names in posters.items()}


def _iter_postings(relations: Relations, name: str) -> Iterator[tuple[_Start, _Posting]]:
    """Yield each increment by a field of the input, with the step of `name` that leads to it."""
    fields = get_profile(relations, name).service.operations[name].input.fields
    amounts = {field for field, type_ in fields.items() if type_.kind == "int"}
    queue: list[tuple[str, _Origins, _Start | None]] = [(name, {n: n for n in fields}, None)]
    visited = set[Hashable]()
    for operation, origins, start in queue if amounts else ():
        flow = get_flow(relations, operation)
        for step in flow.steps:
            spend_work()
            if not isinstance(step, _Start) or step.bookkeeping:
                continue
            for column, value in iter_increments(flow, step):
                if sources := amounts.intersection(map(origins.get, flow.collect_fields([value]))):
                    key = tuple(_get_origin(flow, origins, part) for part in get_key(step))
                    cell = f"{get_service_name(operation)}.{get_step_target(step)}.{column}"
                    yield start or step, (cell, (key, value.operator, *sorted(sources)))
            values = _map_passed_values(relations, operation, step)
            sent = {n: _get_origin(flow, origins, value) for n, value in values.items()}
            if amounts.isdisjoint(sent.values()):
                continue
            for receiver in _list_receivers(relations, operation, step):
                state = (receiver, (start or step).index, *sent.items())
                if state not in visited and receiver != name:
                    visited.add(state)
                    queue.append((receiver, sent, start or step))


def _map_passed_values(relations: Relations, name: str, step: _Start) -> Mapping[str, Expression]:
    """Return the fields that a receiver of `step` gets. Those of a poller are the columns."""
    if isinstance(step, Call | Publish):
        return step.values
    key = get_profile(relations, name).service.tables[step.table].key
    inserted = step.values if isinstance(step, Insert) else {}
    return dict(zip(key, step.key, strict=True)) | inserted | get_assignments(step)


def _list_receivers(relations: Relations, name: str, step: _Start) -> list[str]:
    if isinstance(step, Call | Publish):
        return list_receivers(relations, step) if is_send(step) else []
    pollers = get_profile(relations, name).pollers
    return [n for n, poller in pollers.items() if poller.poll and poller.poll.table == step.table]


def _get_origin(flow: DataFlow, origins: _Origins, expression: Expression) -> str | None:
    value = flow.resolve_value(expression)
    if isinstance(value, Constant):
        return repr(value.value)
    return origins.get(value.name) if value else None
