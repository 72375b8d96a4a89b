"""Sends for the elements of a list whose receivers do too little work, or too much."""

from collections.abc import Iterator
from itertools import combinations

from retrycheck.analysis.data_flows import is_marked_as_work
from retrycheck.analysis.footprints import is_send
from retrycheck.lints.attempts import Attempt, StepInstance, iter_traced_fields
from retrycheck.lints.effects import get_deduplication_key
from retrycheck.lints.fan_out import guard_fan_out, map_relayed_work
from retrycheck.lints.payments import is_payment, is_same_payment
from retrycheck.lints.repeated_work import Work, iter_repeats
from retrycheck.lints.resends import iter_repeat_hazards
from retrycheck.model.declarations import Message
from retrycheck.model.steps import Call, Iteration, Publish, get_step_target, map_iterations
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_loop_sends(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    operation = profile.service.operations[name]
    if not operation.input.lists:
        return
    attempt, iterations = Attempt(relations, name), map_iterations(operation.steps)
    sends = [
        site
        for site in attempt.list_sites()
        if isinstance(site.step, Publish | Call) and is_marked_as_work(site.step)
        if site.step.index in iterations and not site.step.compensates
    ]
    for first, second in combinations(sends, 2):
        own, other = (iterations[instance.step.index][-1] for instance in (first, second))
        if (own.loop, own.position, other.position) == (other.loop, 0, 1) and (
            get_step_target(first.step) == get_step_target(second.step)
        ):
            yield from guard_fan_out(_iter_merged_elements(first, own), name, "owns_marks")
            yield from guard_fan_out(_iter_repeated_totals(first, second, own), name, "works_once")


def _iter_merged_elements(send: StepInstance, iteration: Iteration) -> Iterator[Hazard]:
    """Two elements send one identity, and a receiver counts each message."""
    attempt, step = send
    identity = get_deduplication_key(attempt.relations, step)
    sources = [attempt.flow.get_sources(part) for part in identity]
    fields = set[str]().union(*(names for names, _ in sources))
    if not is_send(step) or any(is_generated for _, is_generated in sources):
        return
    if _can_share_fields(attempt.operation.input, iteration, fields) and any(
        work.column and not fields.isdisjoint(_collect_argument_fields(work))
        for group in map_relayed_work([send]).values()
        for work in group
    ):
        target = get_step_target(step)
        reason = (
            f"Two elements of {iteration.field} can send {target} one identity, so a receiver adds "
            "only one of them. Put a member that tells the elements apart into that identity, or "
            "declare the sent members as the `key` of the list."
        )
        yield Hazard(attempt.name, "owns_marks", target, reason)


def _can_share_fields(message: Message, iteration: Iteration, fields: set[str]) -> bool:
    """Tell whether `fields` has a member of the element, and another element can agree in all."""
    declaration = message.lists[iteration.field]
    members = declaration.elements[iteration.position]
    used = fields.intersection(members)
    has_key = bool(declaration.key) and used.issuperset(members[i] for i in declaration.key)
    return bool(used) and not has_key and all(message.fields[n].kind != "unique" for n in used)


def _collect_argument_fields(work: Work) -> set[str]:
    return {field.name for field in iter_traced_fields(work.arguments.values())}


def _iter_repeated_totals(
    first: StepInstance, second: StepInstance, iteration: Iteration
) -> Iterator[Hazard]:
    """Each element leads to a call with an amount of the whole input, and nothing of its own."""
    fields = first.attempt.operation.input.fields
    cause = f"It sends to {get_step_target(first.step)} for each of {iteration.field}"
    originals, repeats = (map_relayed_work([instance]) for instance in (first, second))
    for repeat in iter_repeats(originals, repeats, is_same_payment):
        work = repeat.second
        has_total = any(fields[name].kind == "int" for name in _collect_argument_fields(work))
        if has_total and not work.column and is_payment(work):
            yield from iter_repeat_hazards(first.attempt.name, cause, repeat)
