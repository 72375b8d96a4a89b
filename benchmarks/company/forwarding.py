"""The routes on which handlers pass the identity of their input on.

Two routes from one input to one receiver would send other fields under the same identity, and so
would a cycle. A channel is a topic, or the qualified name of a request.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping

from benchmarks.company.designs import Handler, Service, Step, iter_fragment_steps

# The channel of a handler's input, and one to which it sends that input's identity.
Forward = tuple[str, str]


def is_forwarding_publish(step: Step) -> bool:
    return "publish" in step and step["values"]["event_id"] != "fresh()"


def get_forward_targets(handler: Handler) -> set[str]:
    """Return the topics and operations to which `handler` sends the identity of its input."""
    return {
        step.get("publish") or step["call"]
        for step in iter_fragment_steps(handler)
        if "." in step.get("call", "") or is_forwarding_publish(step)
    }


def get_channel(service: Service, handler: Handler) -> str:
    return handler.topic or f"{service.name}.{handler.name}"


def iter_forwards(service: Service, handlers: Iterable[Handler]) -> Iterator[Forward]:
    for handler in handlers:
        yield from ((get_channel(service, handler), each) for each in get_forward_targets(handler))


def collect_colliding_targets(forwards: Iterable[Forward], channel: str) -> set[str]:
    """Return the targets that lead to a channel which an identity of `channel` already reaches."""
    successors, predecessors = defaultdict(list), defaultdict(list)
    for source, target in forwards:
        successors[source].append(target)
        predecessors[target].append(source)
    reached = _collect_reachable(successors, _collect_reachable(predecessors, {channel}))
    return _collect_reachable(predecessors, reached)


def _collect_reachable(edges: Mapping[str, list[str]], starts: set[str]) -> set[str]:
    found, pending = set(starts), list(starts)
    for channel in pending:
        added = set(edges.get(channel, ())) - found
        found |= added
        pending += added
    return found
