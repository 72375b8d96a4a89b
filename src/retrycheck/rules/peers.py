"""The peers that take part in a property although they are not monitored."""

from retrycheck.model.declarations import Operation
from retrycheck.model.steps import Call, Publish, Write, iter_steps
from retrycheck.schema.goals import StepReference
from retrycheck.semantics.properties.labels import Label, create_work_label
from retrycheck.slices.slices import Slice


def list_shared_work(slice_: Slice) -> list[StepReference]:
    """Return the steps of peers whose work for the same message counts for recoverability."""
    topic = slice_.operation.topic
    peers = [peer for peer in slice_.peers if topic is not None and peer.topic == topic]
    labels = set(_map_work_labels(slice_.operation).values()) if peers else ()
    return [
        StepReference(peer.name, index)
        for peer in peers
        for index, label in _map_work_labels(peer).items()
        if label in labels
    ]


def _map_work_labels(operation: Operation) -> dict[int, Label]:
    return {
        step.index: create_work_label(step)
        for step in iter_steps(operation.steps)
        if isinstance(step, Write | Publish | Call) and not step.bookkeeping
    }


def can_undo_work(operation: Operation) -> bool:
    """Return whether a step of `operation` can do work again without counting as a duplicate."""
    return any(getattr(step, "compensates", None) for step in iter_steps(operation.steps))


def list_unkeyed_peers(slice_: Slice) -> list[Operation]:
    """Return the peers that take part in serialization although they lack the fields of its key."""
    if slice_.operation.requirements["serialization"].joined is not None:
        return []
    return [peer for peer in slice_.peers if peer.name not in slice_.goal.joined]
