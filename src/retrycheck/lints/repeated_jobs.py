"""Pollers that finish the job of an operation, where a callee or a topic hides that."""

import functools
import itertools
from collections.abc import Iterator

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.continuations import collect_polled_columns, map_effect_times
from retrycheck.analysis.footprints import get_output_channel, iter_assignments
from retrycheck.analysis.reachability import KnownValues, decide_condition
from retrycheck.analysis.terms import LocalValue, Term
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import BindingMember, Constant, Fresh, InputField, RowColumn
from retrycheck.model.steps import Call, Insert, Publish, Update, Write
from retrycheck.relations.collisions import is_key_stored
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.routes import CalledStep, RouteFinder
from retrycheck.slices.values import Hazard


def iter_repeated_jobs(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """Find work between the write that makes a row match and the one that ends the match.

    After a crash there, the poller does its own work with that label, which must be a repeat.
    """
    finder = RouteFinder(relations.profiles, relations.sending_services)
    operations = profile.service.operations
    if not profile.footprints[name].callees and not profile.pollers:
        return
    flow, times = profile.get_data_flow(name), map_effect_times(operations[name])
    get_subscribers = functools.partial(list_subscribers, relations)
    called_steps = list(finder.iter_called_steps(name))
    for start, poller in iter_feeding_writes(finder, called_steps):
        ends = (step for step in called_steps if _can_end_match(finder, step, start, poller))
        end_time = max((times[end.entry.index] for end in ends), default=-1)
        if poller.name == name or end_time <= times[start.entry.index]:
            continue
        own, polled = (
            [c for c in finder.iter_called_steps(each, get_subscribers) if get_label(finder, c)]
            for each in (name, poller.name)
        )
        # Two routes to one operation are compared at the sends to it.
        shared = {step.operation for step in own} & {step.operation for step in polled}
        for work, other in itertools.product(own, polled):
            is_searched = (
                start.operation == work.operation == name and other.operation == poller.name
            )
            if (
                not is_searched
                and shared.isdisjoint((work.operation, other.operation))
                and times[start.entry.index] < times[work.entry.index] <= end_time
                and get_label(finder, work) == get_label(finder, other)
                and flow.can_both_run(start.entry, work.entry)
                and not _is_repeat(relations, finder, start, work, other)
            ):
                assert isinstance(work.step, Publish | Call)
                target = work.step.topic if isinstance(work.step, Publish) else work.step.target
                reason = (
                    f"If it crashes after {work.operation} has sent to {target}, {poller.name} "
                    "sends the same work again, and not under the same key. Let both send one key "
                    "or identity, which the polled row holds."
                )
                yield Hazard(name, "shares_job_key", target, reason)


def list_subscribers(relations: Relations, topic: str) -> list[str]:
    return list(relations.subscribers.get(topic, ()))


def iter_feeding_writes(
    finder: RouteFinder, called_steps: list[CalledStep]
) -> Iterator[tuple[CalledStep, Operation]]:
    for called in called_steps:
        if isinstance(write := called.step, Insert | Update):
            for poller in finder.get_profile(called.operation).pollers.values():
                if poller.poll and poller.poll.table == write.table:
                    is_fed = isinstance(write, Insert) or _assigns_polled_column(write, poller)
                    if is_fed and _decide_match(finder, called, poller) is not False:
                        yield called, poller


def _can_end_match(
    finder: RouteFinder, called: CalledStep, start: CalledStep, poller: Operation
) -> bool:
    write = called.step
    return (
        called is not start
        and isinstance(write, Write)
        and poller.poll is not None
        and write.table == poller.poll.table
        and poller.name in finder.get_profile(called.operation).footprints
        and (not isinstance(write, Insert | Update) or _assigns_polled_column(write, poller))
    )


def _assigns_polled_column(write: Write, poller: Operation) -> bool:
    return not collect_polled_columns(poller).isdisjoint(get_assignments(write))


def _decide_match(finder: RouteFinder, called: CalledStep, poller: Operation) -> bool | None:
    if poller.poll is None or poller.poll.where is None:
        return True
    row = map_row_values(finder, called)
    known: KnownValues = {
        RowColumn(n): term.value for n, term in row.items() if isinstance(term, Constant)
    }
    flow = finder.get_profile(poller.name).get_data_flow(poller.name)
    return decide_condition(flow, poller.poll.where, known)


def map_row_values(finder: RouteFinder, called: CalledStep) -> dict[str, Term]:
    write = called.step
    assert isinstance(write, Write)
    table = finder.get_profile(called.operation).service.tables[write.table]
    values = dict(zip(table.key, write.key, strict=True)) | dict(iter_assignments(write, table))
    return dict(zip(values, finder.resolve_terms(called, values.values()), strict=True))


def get_label(finder: RouteFinder, called: CalledStep) -> object:
    """Return the label of a publish or a call that is no bookkeeping, or else `None`."""
    step = called.step
    if not isinstance(step, Publish | Call) or step.bookkeeping:
        return None
    terms = zip(step.values, finder.resolve_terms(called, step.values.values()), strict=True)
    literals = {name: term if isinstance(term, Constant) else None for name, term in terms}
    return type(step), step.topic if isinstance(step, Publish) else step.target, literals


def _is_repeat(
    relations: Relations,
    finder: RouteFinder,
    start: CalledStep,
    work: CalledStep,
    other: CalledStep,
) -> bool:
    """Tell whether `other`, of a poller, has the key of `work` for the row that `start` writes."""
    keys = []
    for called in (work, other):
        step = called.step
        assert isinstance(step, Publish | Call)
        if isinstance(step, Publish) or step.calls_operation:
            identity = relations.get_message(get_output_channel(step)).identity
            key = tuple(step.values[name] for name in identity)
        elif (external := relations.externals[step.target]).idempotency == "read_only":
            return True
        else:
            key = step.key if is_key_stored(external) else ()
        keys.append(finder.resolve_terms(called, key))
    row = map_row_values(finder, start)
    return 0 < len(keys[0]) == len(keys[1]) and all(
        _is_same_part(own, polled, row) for own, polled in zip(*keys, strict=True)
    )


def _is_same_part(own: Term, polled: Term, row: dict[str, Term]) -> bool:
    """A value that is read back under the name of a column stands for that column."""
    if not isinstance(polled, InputField):
        return own == polled and isinstance(own, Constant)
    expression = own.expression if isinstance(own, LocalValue) else None
    if isinstance(expression, BindingMember) and expression.member == polled.name:
        return True
    # A retry generates another value than the row holds.
    return own == row.get(polled.name) and not isinstance(expression, Fresh)
