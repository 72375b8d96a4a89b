"""Sends that can repeat an identity after the `retry_window` of their receiver.

The premise `retries_within` covers the repeats of one input of one sender. This module checks that
no other sender, and no other input of that one, sends the same identity.
"""

from collections.abc import Iterator, Mapping

from retrycheck.analysis.footprints import Channel
from retrycheck.analysis.key_patterns import KeyPattern
from retrycheck.lints.attempts import (
    Attempt,
    StepInstance,
)
from retrycheck.lints.call_cycles import list_transitive_callees
from retrycheck.lints.declarations import settle_by_effect
from retrycheck.lints.fan_out import WORK_LEVEL, can_fan_out, guard_fan_out, iter_all_sites
from retrycheck.lints.repeated_work import (
    collect_keys,
    list_marks,
    list_work_sites,
    map_work,
    uses_retention,
)
from retrycheck.lints.successors import has_outside_sender, iter_successors
from retrycheck.model.expressions import Fresh
from retrycheck.model.intent import NO_EFFECT
from retrycheck.model.steps import get_step_target
from retrycheck.relations.collisions import list_partners
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.routes import RouteFinder, Send
from retrycheck.relations.traced_relations import derive_trace
from retrycheck.slices.values import Hazard


def iter_late_copies(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    finder = RouteFinder(relations.profiles, relations.sending_services)
    return guard_fan_out(_iter_hazards(relations, finder, name), name, "shares_job_key")


def _iter_hazards(relations: Relations, finder: RouteFinder, name: str) -> Iterator[Hazard]:
    operation = finder.get_profile(name).service.operations[name]
    if operation.poll or not _uses_retention(relations, name):
        return
    channel, identity = finder.get_input_channel(name), operation.input.identity
    is_open = has_outside_sender(relations, channel)
    senders = _find_repeating_senders(relations, channel, identity, is_open).get(None)
    if senders is None:
        return
    sites = list_work_sites(Attempt(relations, name))
    if not (senders or any(can_fan_out(site, is_relayed=False) for site in sites)):
        return
    targets = _collect_expiring_targets(sites)
    for target in sorted(targets) if senders else ():
        reason = (
            f"{' and '.join(senders)} can send one identity twice, "
            "any time apart, which exceeds any `retry_window`. Guard its work on "
            f"{target} with a row without `retention`."
        )
        hazard = Hazard(name, "shares_job_key", target, reason)
        has_names = isinstance(relations.effects.get(target, NO_EFFECT).once_per, tuple)
        yield settle_by_effect(relations, hazard, target) if has_names else hazard


@derive_trace(level=WORK_LEVEL)
def _find_repeating_senders(
    relations: Relations, channel: Channel, identity: tuple[str, ...], is_open: bool
) -> Mapping[None, tuple[str, ...]]:
    """Return the first one or two senders that can repeat an identity, or no name.

    The mapping is empty if each send on `channel` generates its identity.
    """
    finder = RouteFinder(relations.profiles, relations.sending_services)
    sends = [
        send
        for send in finder.list_sends_on(channel)
        if not any(isinstance(send.step.values[field], Fresh) for field in identity)
    ]
    patterns = [_describe_identity(finder, send, identity) for send in sends]
    for send, indexes in zip(sends, list_partners(patterns, range(len(sends))), strict=True):
        others = (sends[i].operation for i in indexes if _are_unrelated(finder, send, sends[i]))
        partner = next(others, "a sender outside the model" * is_open)
        if partner or _can_send_again(relations, send, identity):
            return {None: (send.operation, partner) if partner else (send.operation,)}
    return {None: ()} if sends else {}


def _uses_retention(relations: Relations, name: str) -> bool:
    """No fact decides this, so that deleting a `retry_window` cannot remove the hazard."""
    return any(uses_retention(relations, each) for each in list_transitive_callees(relations, name))


def _collect_expiring_targets(sites: list[StepInstance]) -> set[str]:
    """Return the targets of the work of `sites` that only keys with `retention` deduplicate."""
    groups = map_work(iter_all_sites(sites, list_sites=list_work_sites)).values()
    return {
        get_step_target(work.site.step)
        for group in groups
        for work in group
        if (keys := [key for key in collect_keys(work.site) if key.holder[0] != "operation"])
        if all(key.retention for key in keys)
    }


def _describe_identity(finder: RouteFinder, send: Send, identity: tuple[str, ...]) -> KeyPattern:
    profile = finder.get_profile(send.operation)
    parts = (send.step.values[field] for field in identity)
    return profile.keys.describe_key(profile.service.operations[send.operation], parts)


def _are_unrelated(finder: RouteFinder, send: Send, other: Send) -> bool:
    """Two senders that write one table are compared as resends, with their windows."""
    footprints = finder.get_profile(send.operation).footprints
    footprint = footprints.get(other.operation)
    return other.operation != send.operation and not (
        footprint and footprint.written_tables & footprints[send.operation].written_tables
    )


def _can_send_again(relations: Relations, send: Send, identity: tuple[str, ...]) -> bool:
    """Tell whether `send` lacks a mark that its identity determines and no operation removes."""
    attempt = Attempt(relations, send.operation)
    flow, parts = attempt.flow, [send.step.values[field] for field in identity]
    operands = set(map(flow.resolve_operand, parts))
    operation, keys = attempt.operation, attempt.profile.keys
    # A stored `fresh()` belongs to the row that the input names. Any other stored value can repeat.
    own_parts = [
        part
        for part, origins in zip(parts, keys.describe_key(operation, parts), strict=True)
        if flow.resolve_value(part) or all(o.kind in ("fresh", "computed") for o in origins)
    ]
    fields = frozenset[str]().union(*(flow.get_sources(part)[0] for part in own_parts))
    if operation.poll is not None:
        names = attempt.profile.service.tables[operation.poll.table].key
        origins = keys.describe_key(operation, parts)
        if fields.issuperset(names) or any(
            all(o.kind == "fresh" for o in each) for each in origins
        ):
            return False
    marks = [
        mark
        for mark in list_marks(flow, send.step)
        if flow.collect_fields(p for p in mark.key if flow.resolve_operand(p) not in operands)
        <= fields
    ]
    if not marks:
        return not fields >= {*operation.input.identity}
    return all(_can_be_reset(StepInstance(attempt, mark), send) for mark in marks)


def _can_be_reset(mark: StepInstance, send: Send) -> bool:
    """Tell whether `send` can follow `mark` after other attempts, but not directly."""
    writers = mark.attempt.profile.table_writers[get_step_target(mark.step)]
    names = sorted({name for name, _ in writers})
    lengths = {
        len(attempts)
        for attempts, _ in iter_successors(mark, names, names)
        if attempts[-1].name == send.operation
        if StepInstance(attempts[-1], send.step) in attempts[-1].list_sites()
    }
    return min(lengths, default=0) > 1
