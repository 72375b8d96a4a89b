"""Asks about two subscribers whose callees each add an amount of one message to one cell."""

from collections import defaultdict
from collections.abc import Hashable, Iterator, Mapping

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import get_key
from retrycheck.lints.questions.sites import get_flow, get_profile, iter_increments
from retrycheck.lints.repeated_jobs import list_subscribers
from retrycheck.model.expressions import Constant, Expression
from retrycheck.model.steps import Call, get_step_target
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


def iter_shared_amounts(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    topic = profile.service.operations[name].topic
    for call, posting in _iter_postings(relations, name) if topic else ():
        others = [other for other in _map_posters(relations, topic)[posting] if other != name]
        if others and not call.required:
            reason = (
                f"It and {others[0]} each add an amount of one message of {topic} to {posting[0]}. "
                f"Let only one of them do that. If both are intended, mark its call of "
                f"{call.target} `required`."
            )
            yield Hazard(name, "has_one_effect", call.target, reason)


@derive_relation()
def _map_posters(relations: Relations, topic: str | None) -> dict[_Posting, tuple[str, ...]]:
    """Two subscribers of a posting are enough to name another one to each."""
    posters = defaultdict[_Posting, dict[str, None]](dict)
    for name in list_subscribers(relations, topic or ""):
        for _, posting in _iter_postings(relations, name):
            posters[posting][name] = None
    return {posting: tuple(names)[:2] for posting, names in posters.items()}


def _iter_postings(relations: Relations, name: str) -> Iterator[tuple[Call, _Posting]]:
    """Yield each increment of a callee by a field of the input, with the call that leads to it."""
    profile = get_profile(relations, name)
    if not profile.footprints[name].callees:
        return
    fields = profile.service.operations[name].input.fields
    amounts = {field for field, type_ in fields.items() if type_.kind == "int"}
    queue: list[tuple[str, _Origins, Call | None]] = [(name, {n: n for n in fields}, None)]
    visited = set[Hashable]()
    for operation, origins, first in queue:
        flow = get_flow(relations, operation)
        for step in flow.steps:
            spend_work()
            for column, value in iter_increments(flow, step):
                sources = amounts.intersection(map(origins.get, flow.collect_fields([value])))
                if first and sources:
                    key = tuple(_get_origin(flow, origins, part) for part in get_key(step))
                    cell = f"{get_service_name(operation)}.{get_step_target(step)}.{column}"
                    yield first, (cell, (key, value.operator, *sorted(sources)))
            if isinstance(step, Call) and step.calls_operation and not step.bookkeeping:
                sent = {n: _get_origin(flow, origins, value) for n, value in step.values.items()}
                state = (step.target, (first or step).index, *sent.items())
                if state not in visited and not amounts.isdisjoint(sent.values()):
                    visited.add(state)
                    queue.append((step.target, sent, first or step))


def _get_origin(flow: DataFlow, origins: _Origins, expression: Expression) -> str | None:
    value = flow.resolve_value(expression)
    if isinstance(value, Constant):
        return repr(value.value)
    return origins.get(value.name) if value else None
