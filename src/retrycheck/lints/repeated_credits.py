"""Two operations of one service that each add the amount of one payment to a row."""

from collections.abc import Iterator

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.key_patterns import is_scoped_field
from retrycheck.lints.attempts import Attempt, Site, map_literals
from retrycheck.lints.payments import is_payment
from retrycheck.lints.repeated_work import (
    Work,
    collect_keys,
    is_same_work,
    iter_repeats,
    list_marks,
    map_work,
)
from retrycheck.lints.resends import iter_repeat_hazards
from retrycheck.model.expressions import InputField
from retrycheck.model.steps import Call, Write
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_repeated_credits(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """Find a subscriber whose message has the identity of an input of `name`, and its amount."""
    operations, footprint = profile.service.operations, profile.footprints[name]
    identity = operations[name].input.identity
    if any(is_scoped_field(each, identity) for each in identity):
        return
    for other, peer in profile.footprints.items():
        if (
            peer.input_channel.is_topic
            and peer.input_channel not in (footprint.input_channel, *footprint.sends)
            and not peer.written_tables.isdisjoint(footprint.written_tables)
            and operations[other].input.fields.keys() >= set(identity)
        ):
            originals, repeats = (
                map_work(
                    s for s in Attempt(relations, each).list_sites() if isinstance(s.step, Write)
                )
                for each in (name, other)
            )
            for repeat in iter_repeats(originals, repeats, _reports_same_payment):
                keys = collect_keys(repeat.first.site) & collect_keys(repeat.second.site)
                cause = f"It and {other} can each get an input for one {', '.join(identity)}"
                yield from iter_repeat_hazards(name, cause, repeat._replace(shared_keys=keys))


def _reports_same_payment(original: Work, repeat: Work) -> bool:
    """Tell whether `repeat` sets the status that marks `original`, or answers a provider's call."""
    if not (is_payment(original) and is_same_work(original, repeat)):
        return False
    (attempt, step), peer = original.site, repeat.site.attempt
    statuses = [_describe_status(Site(attempt, mark)) for mark in list_marks(attempt.flow, step)]
    if any(_describe_status(site) in filter(None, statuses) for site in peer.list_sites()):
        return True
    identity = set(map(InputField, attempt.operation.input.identity))
    is_webhook = peer.profile.footprints[peer.name].input_channel not in (
        attempt.relations.sending_services
    )
    return is_webhook and any(
        isinstance(site.step, Call) and identity.issubset(site.resolve_values(site.step.key))
        for site in attempt.list_sites()
    )


def _describe_status(site: Site) -> object:
    """Return the row of a write with the literals that it assigns, or `None` without any."""
    literals = map_literals(get_assignments(site.step)) if isinstance(site.step, Write) else {}
    return (site.get_row(), literals) if literals else None
