"""Two operations of one service that each add the amount of one payment to a row."""

from collections.abc import Iterator
from itertools import product

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.key_patterns import can_hold_one_value
from retrycheck.lints.attempts import Attempt, StepInstance, TracedValue, map_literals
from retrycheck.lints.payments import is_payment
from retrycheck.lints.repeated_work import Work, collect_keys, iter_repeats, list_marks, map_work
from retrycheck.lints.resends import iter_repeat_hazards
from retrycheck.model.expressions import InputField
from retrycheck.model.steps import Call, Write, get_step_target
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_repeated_credits(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """Find a subscriber whose message can have the identity of an input of `name`."""
    footprint = profile.footprints[name]
    peers = [
        other
        for other, peer in profile.footprints.items()
        if peer.input_channel.is_topic
        and peer.input_channel != footprint.input_channel
        and not peer.written_tables.isdisjoint(footprint.written_tables)
        and peer.input_channel not in footprint.sends
    ]
    if not peers:
        return
    attempt = Attempt(relations, name)
    originals = map_work(_list_writes(attempt))
    if not any(is_payment(work) for group in originals.values() for work in group):
        return
    tables = {get_step_target(work.site.step) for group in originals.values() for work in group}
    for other in (name for name in peers if profile.footprints[name].written_tables & tables):
        peer = Attempt(relations, other, _map_meeting_fields(attempt, Attempt(relations, other)))
        for repeat in iter_repeats(originals, map_work(_list_writes(peer)), _reports_same_payment):
            keys = collect_keys(repeat.first.site) & collect_keys(repeat.second.site)
            identity = ", ".join(attempt.operation.input.identity)
            cause = (
                "Unless their fields have different `namespace` types, it and "
                f"{other} can each get an input for one {identity}"
            )
            yield from iter_repeat_hazards(name, cause, repeat._replace(shared_keys=keys))


def _list_writes(attempt: Attempt) -> list[StepInstance]:
    return [site for site in attempt.list_sites() if isinstance(site.step, Write)]


def _map_meeting_fields(own: Attempt, peer: Attempt) -> dict[str, TracedValue]:
    """Map each field of `peer` that names a row to the field by which `own` names that row."""
    fields: dict[str, TracedValue] = {}
    rows = ([site.get_row() for site in _list_writes(attempt)] for attempt in (own, peer))
    for own_row, row in product(*rows):
        for value, part in zip(own_row.key, row.key, strict=True) if own_row[:2] == row[:2] else ():
            if isinstance(value, InputField) and isinstance(part, InputField):
                types = (
                    own.operation.input.fields[value.name],
                    peer.operation.input.fields[part.name],
                )
                fields |= {part.name: value} if can_hold_one_value(*types) else {}
    return fields


def _reports_same_payment(original: Work, repeat: Work) -> bool:
    """Tell whether `repeat` sets the status that marks `original`, or answers a provider's call."""
    (attempt, step), peer = original.site, repeat.site.attempt
    if not (
        is_payment(original)
        and isinstance(repeat.site.step, Write)
        and peer.flow.collect_fields([get_assignments(repeat.site.step)[repeat.column]])
        and original.site.get_row() == repeat.site.get_row()
    ):
        return False
    statuses = [
        _describe_status(StepInstance(attempt, mark)) for mark in list_marks(attempt.flow, step)
    ]
    if any(_describe_status(site) in filter(None, statuses) for site in peer.list_sites()):
        return True
    message, channel = attempt.operation.input, peer.profile.footprints[peer.name].input_channel
    row_fields = peer.flow.collect_fields(repeat.site.step.key)
    types = [type_ for name, type_ in peer.operation.input.fields.items() if name not in row_fields]
    return (
        channel not in attempt.relations.sending_services
        and all(
            any(can_hold_one_value(message.fields[n], t) for t in types) for n in message.identity
        )
        and any(
            isinstance(site.step, Call)
            and set(map(InputField, message.identity)).issubset(site.resolve_values(site.step.key))
            for site in attempt.list_sites()
        )
    )


def _describe_status(site: StepInstance) -> object:
    """Return the row of a write with the literals that it assigns, or `None` without any."""
    literals = map_literals(get_assignments(site.step)) if isinstance(site.step, Write) else {}
    return (site.get_row(), literals) if literals else None
