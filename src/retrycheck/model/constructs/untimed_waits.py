"""Finds the workflows whose `retry_window` cannot protect a key across a `wait` without `timeout`.

Nothing limits such a wait, so a key or a row from before it can have expired after it.
"""

from collections.abc import Iterable, Iterator, Mapping
from itertools import product
from typing import NamedTuple

from retrycheck.model.constructs.workflows import WAITING_REASON
from retrycheck.model.declarations import External, Operation, Service
from retrycheck.model.expressions import Constant, Expression, Fresh
from retrycheck.model.steps import (
    Call,
    Fail,
    Lookup,
    PrefixRead,
    Publish,
    Step,
    TableStatement,
    iter_steps,
)
from retrycheck.schema.requirements import get_service_name


class _Use(NamedTuple):
    """A row or a provider key that expires, or a message, which its receiver may remember."""

    target: tuple[str, ...]
    key: tuple[Expression, ...]


def list_untimed_waits(operation: Operation) -> list[Step]:
    steps = iter_steps(operation.steps)
    return [s for s in steps if isinstance(s, Fail) and s.reason.startswith(WAITING_REASON)]


def reuses_key_after_wait(
    workflow: Operation,
    receivers: Iterable[Operation],
    services: Mapping[str, Service],
    externals: Mapping[str, External],
) -> bool:
    """The steps of those of `receivers` to which a step leads count as its own."""
    steps, others = list(iter_steps(workflow.steps)), list(receivers)

    def iter_uses(own_steps: Iterable[Step]) -> Iterator[_Use]:
        queue, reached_names = [(workflow, step) for step in own_steps], {workflow.name}
        for operation, step in queue:
            yield from _iter_uses(step, services[get_service_name(operation.name)], externals)
            for other in others:
                if other.name not in reached_names and _can_start(operation, step, other):
                    reached_names.add(other.name)
                    queue += ((other, each) for each in iter_steps(other.steps))

    return any(
        _can_be_equal(*pair)
        for wait in list_untimed_waits(workflow)
        for pair in product(
            iter_uses(step for step in steps if step.index < wait.index),
            iter_uses(step for step in steps if step.index > wait.index),
        )
    )


def _iter_uses(step: Step, service: Service, externals: Mapping[str, External]) -> Iterator[_Use]:
    if isinstance(step, Publish) or (isinstance(step, Call) and step.calls_operation):
        name = step.topic if isinstance(step, Publish) else step.target
        yield _Use(("channel", name), tuple(value for _, value in sorted(step.values.items())))
    elif isinstance(step, Call | Lookup):
        if step.key and step.target in externals and externals[step.target].retention:
            yield _Use(("external", step.target), step.key)
    elif isinstance(step, TableStatement | PrefixRead) and service.tables[step.table].retention:
        key = step.prefix if isinstance(step, PrefixRead) else step.key
        yield _Use(("table", service.name, step.table), key)


def _can_start(operation: Operation, step: Step, other: Operation) -> bool:
    if isinstance(step, Publish):
        return step.topic == other.topic
    if isinstance(step, Call):
        return step.target == other.name
    is_local = get_service_name(operation.name) == get_service_name(other.name)
    return is_local and other.poll is not None and getattr(step, "table", "") == other.poll.table


def _can_be_equal(first: _Use, second: _Use) -> bool:
    return first.target == second.target and not any(
        own != other and (Fresh in (type(own), type(other)) or type(own) is type(other) is Constant)
        for own, other in zip(first.key, second.key, strict=False)
    )
