"""Finds the edits whose checks can rest on the outdated files of a pending component."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping

from retrycheck.model.intent import ONCE_PER_STEP
from retrycheck.report.outlines import OperationOutline
from retrycheck.report.reading import LazyReport
from retrycheck.schema.intent import get_effect_key
from retrycheck.schema.locations import Location
from retrycheck.schema.pending import PendingNames, may_contain_name
from retrycheck.schema.requirements import get_service_name

PENDING_PHRASE = "whose latest publication is pending"
# Its nodes are the declaration keys of operations, topics and polled tables.
_Graph = defaultdict[str, list[str]]


def iter_pending_dependencies(
    report: LazyReport, edited_names: Collection[str], components: Mapping[str, PendingNames | None]
) -> Iterator[tuple[str, str]]:
    """Yield each operation of `edited_names` that rests on one of `components`, with a phrase.

    It sends to the component or gets its inputs from it, also through other operations, or uses
    one of its declarations. The component's files in the head count, and so do its pending files.
    If the names in those are `None`, every operation may rest on them.
    """
    operations = report.model_outline.operations
    receivers, senders = _Graph(list), _Graph(list)
    for sender, receiver in _iter_edges(operations):
        receivers[sender].append(receiver)
        senders[receiver].append(sender)
    channels = [key for key in {*receivers, *senders} if key.startswith(("topic ", "operation "))]
    for component, names in components.items():
        text = (
            f"it is checked against outdated files of {component}, {PENDING_PHRASE}; check again "
            "once that is in the head"
        )
        if names is None:
            yield from ((name, text) for name in edited_names)
            continue
        keys = [
            f"operation {name}"
            for name, outline in operations.items()
            if _is_in_component(outline.location, component)
        ]
        reached = _collect_reachable(receivers, keys + _select_keys(channels, names.targets))
        reached |= _collect_reachable(senders, keys + _select_keys(channels, names.inputs))
        for name in edited_names:
            if f"operation {name}" in reached or _uses_declaration(report, name, component, names):
                yield name, text


def collect_reordered_publishers(base: LazyReport, report: LazyReport) -> set[str]:
    """Return the publishers of each topic whose facts differ. Only a subscriber reads those."""
    topics = {
        f"topic {key.removeprefix('facts of ')}"
        for key, _ in base.digests.items() ^ report.digests.items()
        if key.startswith("facts of ") and not report.header.has_model_of(base.header)
    }
    if not topics:
        return set()
    return {
        name
        for name, operation in report.model_outline.operations.items()
        if not topics.isdisjoint(operation.targets[1:])
    }


def iter_unchecked_facts(
    base: LazyReport, report: LazyReport, components: Mapping[str, PendingNames | None]
) -> Iterator[tuple[str, str]]:
    """Yield the key of each edited pool, topic or external that `components` may read.

    A phrase accompanies each key. `collect_reordered_publishers` covers a topic with publishers.
    """
    if not components or report.header.has_model_of(base.header):
        return
    edited_keys = [key for key, _ in base.digests.items() - report.digests.items()]
    external_keys = [key for key in edited_keys if key.startswith("external ")]
    keys = {
        key.replace("facts of ", "topic ", 1) if key.startswith("facts of ") else key
        for key in edited_keys
        if key.startswith(("pool ", "facts of ", "topic "))
    }
    if keys:
        operations = report.model_outline.operations.values()
        keys.difference_update(*(operation.targets[1:] for operation in operations))
    for component, names in components.items():
        text = (
            f"it or its facts changed, and {component}, {PENDING_PHRASE}, may rely on them; check "
            "again once that is in the head"
        )
        selected = keys if names is None else _select_keys(keys, names.inputs | names.subjects)
        called = external_keys if names is None else _select_keys(external_keys, names.targets)
        yield from ((key, text) for key in sorted((*selected, *called)))


def _select_keys(keys: Iterable[str], tokens: frozenset[str]) -> list[str]:
    return [key for key in keys if may_contain_name(tokens, key.partition(" ")[2])]


def _uses_declaration(report: LazyReport, name: str, component: str, names: PendingNames) -> bool:
    """Return whether `component` may declare a subject of the operation `name`, or its facts.

    It also may call an external of the operation, whose `once_per` covers the calls of both.
    """
    service_name = get_service_name(name)
    service = report.get_service(service_name)
    assert service is not None
    targets = service.operations[name].targets
    declarations = filter(None, map(report.get_declaration, targets))
    subjects = [name, service_name] if "services" in names.subjects else [name]
    subjects += (k.partition(" ")[2] for k in targets if k.startswith(("topic ", "external ")))
    subjects += (str(f.value) for f in service.facts if f.path == ("operations", name, "pool"))
    if any(_has_entity_key(report, key) for key in _select_keys(targets, names.targets)):
        return True
    return any(
        _is_in_component(declaration.location, component) for declaration in declarations
    ) or any(may_contain_name(names.subjects, subject) for subject in subjects)


def _has_entity_key(report: LazyReport, key: str) -> bool:
    kind, _, name = key.partition(" ")
    effect = report.get_declaration(get_effect_key(name)) if kind == "external" else None
    return effect is not None and effect.members.get("once_per") not in (None, ONCE_PER_STEP)


def _is_in_component(location: Location | None, component: str) -> bool:
    return location is not None and location.file.partition("/")[0] == component


def _iter_edges(operations: Mapping[str, OperationOutline]) -> Iterator[tuple[str, str]]:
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
