"""The work that a send leads to, and the inputs for which a resend can give no hazard.

A timed resend is compared with the sends of each sender of its input, on each path through relays.
Mostly the receiver's own work deduplicates it, whoever the sender is. That is decided once for each
shape of input.
"""

from collections.abc import Hashable, Mapping, Set
from typing import NamedTuple

from retrycheck.analysis.footprints import Channel
from retrycheck.lints.attempts import (
    Attempt,
    Row,
    StepInstance,
    iter_reached_sites,
)
from retrycheck.lints.fan_out import (
    WORK_LEVEL,
    can_fan_out,
    iter_all_sites,
)
from retrycheck.lints.repeated_work import (
    Target,
    Work,
    can_be_same_work,
    collect_keys,
    get_label_target,
    is_stored_key,
    iter_repeats,
    list_marks,
    list_work_sites,
    map_work,
)
from retrycheck.lints.sent_inputs import (
    InputShape,
    SenderSummary,
    collect_accessed_tables,
    list_sends,
    summarize_other_work,
    summarize_sender,
)
from retrycheck.lints.successors import (
    iter_successors,
)
from retrycheck.model.steps import (
    Publish,
    get_step_target,
)
from retrycheck.relations.index import Relations
from retrycheck.relations.traced_relations import derive_trace
from retrycheck.schema.requirements import get_service_name

WorkByLabel = dict[Hashable, list[Work]]


class RowSearch(NamedTuple):
    """The operations `names` can follow a write of `name`, and `timed_names` test `expired()`."""

    name: str
    step_index: int
    names: tuple[str, ...]
    timed_names: frozenset[str]


class _Settlement(NamedTuple):
    """The timed resends work on `targets`, and those on `open_targets` can be no duplicates.

    That holds if no sender accesses one of `tables`.
    """

    targets: frozenset[Target]
    open_targets: frozenset[str]
    tables: frozenset[tuple[str, str]]


def map_settled_shapes(
    relations: Relations, search: RowSearch, summary: SenderSummary, failed: Set[str]
) -> dict[InputShape, _Settlement]:
    """Return the inputs for which the send that begins them gives no hazard beyond `failed`."""
    found = ((s, _settle_input(relations, search, s).get(None)) for s in summary.shapes)
    return {
        shape: each
        for shape, each in found
        if each and each.open_targets <= failed and each.tables.isdisjoint(summary.tables)
    }


def can_give_hazard(
    relations: Relations, search: RowSearch, sender: str, sent: Channel, failed: Set[str]
) -> bool:
    """The resend for a settled input can only repeat another send, or replace its provider."""
    footprint = relations.profiles[get_service_name(search.name)].footprints[search.name]
    summary = summarize_sender(relations, sender, sent, footprint.input_channel)[None]
    settled = map_settled_shapes(relations, search, summary, failed)
    if len(settled) < len(summary.shapes):
        return True
    if not (resent := frozenset[Target]().union(*(each.targets for each in settled.values()))):
        return False
    targets, wide_topics = summarize_other_work(relations, sender, sent)[None]
    has_provider = any(not service for service, _ in targets)
    return not wide_topics <= failed or any(
        (service, name) in targets or (has_provider and not service)
        for service, name in resent
        if name not in failed
    )


@derive_trace(level=WORK_LEVEL + 1)
def _settle_input(
    relations: Relations, search: RowSearch, shape: InputShape
) -> Mapping[None, _Settlement]:
    """Compare each timed resend with the writer's own work. No item stands for a wide one."""
    attempt = Attempt(relations, search.name, dict(shape.fields))
    write = StepInstance(attempt, attempt.flow.steps[search.step_index])
    own_work, targets, open_targets = map_local_work(attempt), set[Target](), set[str]()
    for successor in iter_successors(write, search.names, search.timed_names):
        sends = list_sends(successor.attempts[-1], get_step_target(write.step))
        for send in sends if successor.is_timed else ():
            if can_fan_out(send, is_relayed=False):
                return {}
            targets.update(map(get_label_target, repeats := map_sent_work(send)))
            open_targets |= collect_open_targets(own_work, repeats)
    tables = collect_accessed_tables(relations, (search.name, *search.names))
    return {None: _Settlement(frozenset(targets), frozenset(open_targets), tables)}


def map_sent_work(
    send: StepInstance,
    targets: frozenset[Target] | None = None,
    end: Row | None = None,
    subscribers: tuple[str, ...] | None = None,
) -> WorkByLabel:
    """Return the work that `send` leads to, but not through a send that the row `end` marks."""

    def is_followed(site: StepInstance) -> bool:
        return end is None or site == send or not is_marked_by(site, end)

    sites = iter_all_sites(
        [send], is_followed, targets, False, list_work_sites, {send: subscribers}.get
    )
    return map_work(sites, targets)


def map_local_work(attempt: Attempt) -> WorkByLabel:
    """Return the work of `attempt`, of its callees and of its jobs."""
    sites = list_work_sites(attempt)
    return map_work(
        iter_reached_sites(
            sites, lambda s: not isinstance(s.step, Publish), list_sites=list_work_sites
        )
    )


def collect_open_targets(originals: WorkByLabel, repeats: WorkByLabel) -> set[str]:
    """Return the targets of `repeats` with a key that expires, or none that an original has.

    For the others, a further original counts only if it shares a key too, which is as permanent.
    """
    return {
        get_step_target(work.site.step)
        for label, group in repeats.items()
        for work in group
        if any(key.retention for key in collect_keys(work.site))
        or not any(
            is_stored_key(work.site.attempt.relations, key)
            for pair in iter_repeats(originals, {label: [work]}, can_be_same_work)
            for key in pair.shared_keys
        )
    }


def is_marked_by(site: StepInstance, row: Row) -> bool:
    attempt, step = site
    return attempt.profile.service.name == row.service and any(
        mark.table == row.table
        and mark is not step
        and StepInstance(attempt, mark).get_row() == row
        for mark in list_marks(attempt.flow, step)
    )
