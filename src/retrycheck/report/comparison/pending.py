"""Finds the edits whose checks can rest on the outdated files of a pending component."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping

from retrycheck.report.reading import LazyReport
from retrycheck.schema.locations import Location
from retrycheck.schema.summaries import OperationSummary

# Its nodes are the declaration keys of operations, topics and polled tables.
_Graph = defaultdict[str, list[str]]


def iter_pending_dependencies(
    report: LazyReport, new_targets: Mapping[str, Collection[str]], components: Iterable[str]
) -> Iterator[tuple[str, str]]:
    """Yield each edited operation that rests on one of `components`, with a phrase.

    It sends to the component or gets its inputs from it, also through other operations, or starts
    to use one of its declarations. `new_targets` has the keys that each starts to use.
    """
    report = report.get_whole_report()
    services = report.list_services(report.encoded_services)
    operations = {name: each for service in services for name, each in service.operations.items()}
    receivers, senders = _Graph(list), _Graph(list)
    for sender, receiver in _iter_edges(operations):
        receivers[sender].append(receiver)
        senders[receiver].append(sender)
    for component in components:
        keys = [
            f"operation {name}"
            for name, each in operations.items()
            if _is_in_component(each.location, component)
        ]
        reached = _collect_reachable(receivers, keys) | _collect_reachable(senders, keys)
        text = (
            f"it is checked against outdated files of {component}, whose latest publication is "
            "pending; check again once that is in the head"
        )
        for name, targets in new_targets.items():
            declarations = filter(None, map(report.get_declaration, targets))
            is_user = any(_is_in_component(each.location, component) for each in declarations)
            if is_user or f"operation {name}" in reached:
                yield name, text


def _is_in_component(location: Location | None, component: str) -> bool:
    return location is not None and location.file.partition("/")[0] == component


def _iter_edges(operations: Mapping[str, OperationSummary]) -> Iterator[tuple[str, str]]:
    for name, operation in operations.items():
        yield from ((key, f"operation {name}") for key in operation.targets[:1])
        yield from ((f"operation {name}", key) for key in operation.targets[1:])


def _collect_reachable(graph: _Graph, start_keys: Iterable[str]) -> set[str]:
    reached, stack = set[str](), list(start_keys)
    while stack:
        if (key := stack.pop()) not in reached:
            reached.add(key)
            stack += graph[key]
    return reached
