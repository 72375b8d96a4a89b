"""Two subscribers that each move the amount of one message."""

import contextlib
import operator
from collections import Counter
from collections.abc import Hashable, Iterator, Mapping
from itertools import islice, product
from typing import Any

from retrycheck.analysis.data_flows import is_marked_as_work
from retrycheck.analysis.reachability import UNLISTED_VALUE, collect_reached_steps
from retrycheck.lints.attempts import Attempt, StepInstance, list_tests
from retrycheck.lints.fan_out import WORK_LEVEL, FanOutError, guard_fan_out, map_relayed_work
from retrycheck.lints.payments import is_payment, is_same_payment
from retrycheck.lints.repeated_jobs import list_subscribers
from retrycheck.lints.repeated_work import (
    Repeat,
    Work,
    get_label_target,
    is_same_work,
    iter_until_failure,
    settle_repeat,
)
from retrycheck.lints.work_records import (
    RecordedWork,
    Signature,
    SubscriberGroups,
    WorkRecord,
    group_subscribers,
    map_signatures,
    record_work,
    select_subscribers,
)
from retrycheck.lints.work_targets import collect_targets
from retrycheck.model.expressions import Binary, Constant, Expression, InputField
from retrycheck.model.steps import Call, Publish, get_step_target
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.traced_relations import derive_trace
from retrycheck.relations.views import derive_relation
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Scalar
from retrycheck.slices.values import Hazard

# Beyond this number of valuations, two steps are taken to run for one message.
_MAX_VALUATION_COUNT = 256


def iter_sibling_payments(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    if topic := profile.service.operations[name].topic:
        yield from guard_fan_out(_iter_hazards(relations, name, topic), name, "works_once")


def derive_payments(relations: Relations, name: str) -> None:
    """Derive for the subscriber `name` what the queries of all its siblings read."""
    with contextlib.suppress(Exception):  # Its entry keeps the error for those queries.
        _map_payment_signatures(relations, name)


def _iter_hazards(relations: Relations, name: str, topic: str) -> Iterator[Hazard]:
    if not _has_siblings(relations, topic)[None]:
        return
    if not (signatures := _record_payments(relations, name)[None]):
        return
    groups, recorded = _group_by_payment(relations, topic), RecordedWork(relations)
    for label, own in signatures.items():
        target = get_label_target(label)
        siblings = select_subscribers(groups[label], own, operator.not_)
        # Further siblings add no finding, and a query that skips them outlives their edits.
        yield from iter_until_failure(
            hazard
            for sibling in siblings
            if sibling != name
            for repeat in recorded.iter_repeats(
                _record_payments(relations, sibling)[label],
                _record_payments(relations, name)[label],
                _is_same_call,
            )
            for hazard in _check_repeat(name, sibling, topic, repeat)
        )
        for _, sibling in groups.get(target, {}).get(frozenset(), [])[:1]:
            reason = (
                f"{sibling} forwards each message of {topic} to hundreds of others, of which "
                f"some work on {target[1]} too. Forward fewer of these messages to busy "
                "topics, or `accept` this."
            )
            yield Hazard(name, "works_once", target[1], reason)


def _check_repeat(name: str, sibling: str, topic: str, repeat: Repeat) -> Iterator[Hazard]:
    if not repeat.shared_keys and can_both_run(repeat.first.site, repeat.second.site):
        target = get_step_target(repeat.second.site.step)
        reason = (
            f"It and {sibling} each send the values of one message of {topic} to "
            f"{target}, under different keys. Let only one of them do that. If the two "
            "are different work, give them different literals in `values`."
        )
        yield settle_repeat(Hazard(name, "works_once", target, reason), repeat)


@derive_trace(level=WORK_LEVEL)
def _record_payments(relations: Relations, name: str) -> Mapping[Hashable, Any]:
    """Return the records by label, and as the item `None` their signatures."""
    profile = relations.profiles[get_service_name(name)]
    fields, footprint = profile.service.operations[name].input.fields, profile.footprints[name]
    if not (footprint.externals or any(fields[n].kind == "int" for n in footprint.read_fields)):
        return {None: {}}
    starts = filter(_can_start_payment, Attempt(relations, name).list_sites())
    works, records = map_relayed_work(starts), dict[Hashable, list[WorkRecord]]()
    work_counts = Counter(work.site.attempt for group in works.values() for work in group)
    for label, group in works.items():
        for work in group:
            # Only the subscriber counts, and a receiver with one work.
            if work.site.attempt.source and work_counts[work.site.attempt] > 1:
                continue
            if (has_amount := is_payment(work)) or _sends_field(work):
                record = record_work(work, admits_any_literals=has_amount and not work.column)
                records.setdefault(label, []).append(record)
    return {**records, None: map_signatures(records)}


@derive_relation()
def _has_siblings(relations: Relations, topic: str) -> Mapping[None, bool]:
    return {None: len(list_subscribers(relations, topic)) > 1}


@derive_relation(level=WORK_LEVEL + 1)
def _map_payment_signatures(
    relations: Relations, name: str
) -> Mapping[None, dict[Hashable, frozenset[Signature]]]:
    """If the messages of `name` fan out too widely, the targets of all its work stand for them."""
    try:
        return {None: _record_payments(relations, name)[None]}
    except FanOutError:
        sites = filter(_can_start_payment, Attempt(relations, name).list_sites())
        targets = {item for site in sites for item in collect_targets(site, True)}
        return {None: dict.fromkeys(sorted(targets), frozenset())}


@derive_relation(level=WORK_LEVEL + 2)
def _group_by_payment(relations: Relations, topic: str) -> Mapping[Hashable, SubscriberGroups]:
    names = list_subscribers(relations, topic)
    return group_subscribers((n, _map_payment_signatures(relations, n)[None]) for n in names)


def _sends_field(work: Work) -> bool:
    return isinstance(work.site.step, Call) and InputField in map(type, work.arguments.values())


def _is_same_call(original: Work, repeat: Work) -> bool:
    """Without an amount, a literal in a key tells two calls apart, as it does two notices."""
    return (is_same_payment if is_payment(original) else is_same_work)(original, repeat)


def _can_start_payment(site: StepInstance) -> bool:
    """A publish beside other work reports that work, and does not pass the message on."""
    flow, step = site.attempt.flow, site.step
    if not is_marked_as_work(step):
        return False
    return not isinstance(step, Publish) or sum(map(is_marked_as_work, flow.steps)) == 1


def can_both_run(first: StepInstance, second: StepInstance) -> bool:
    """Tell whether some values of the message's fields admit the paths to both steps."""
    path = [*first.list_path(), *second.list_path()]
    domains: dict[Hashable, dict[Scalar, None]] = {}
    for attempt, _ in path:
        for field, values in _iter_tested_values(attempt):
            domains.setdefault(attempt.get_field(field), {}).update(dict.fromkeys(values))
    valuations = list(islice(product(*domains.values()), _MAX_VALUATION_COUNT))

    def is_reached(site: StepInstance, values: dict[Hashable, Scalar]) -> bool:
        fields = {
            name: site.attempt.get_field(name) for name in site.attempt.operation.input.fields
        }
        known: dict[Expression, Scalar] = {
            InputField(name): values[source] for name, source in fields.items() if source in values
        }
        return site.step.index in collect_reached_steps(site.attempt.flow, known)

    return len(valuations) == _MAX_VALUATION_COUNT or any(
        all(is_reached(site, dict(zip(domains, values, strict=True))) for site in path)
        for values in valuations
    )


def _iter_tested_values(attempt: Attempt) -> Iterator[tuple[str, tuple[Scalar, ...]]]:
    """Yield each tested field, with a value for each result of that test."""
    flow, fields = attempt.flow, attempt.operation.input.fields
    for node in flow.iter_nodes(list_tests(flow)):
        if isinstance(node, InputField) and fields[node.name].kind == "bool":
            yield node.name, (False, True)
        elif isinstance(node, Binary):
            sides = [flow.resolve_binding(side) for side in (node.left, node.right)]
            for field, literal in (sides, sides[::-1]):
                if isinstance(field, InputField) and isinstance(literal, Constant):
                    type_, value = fields[field.name], literal.value
                    if type_.kind == "int" and isinstance(value, int):
                        yield field.name, (value - 1, value, value + 1)
                    else:
                        yield field.name, (value, *(type_.literals or [UNLISTED_VALUE]))
