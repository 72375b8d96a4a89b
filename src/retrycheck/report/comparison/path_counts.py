"""Counts the paths from inputs to the targets of steps, with and without an exemption."""

import functools
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from retrycheck.report.comparison.exempt_work import (
    get_channel_key,
    is_below_default,
    is_step_mark_on,
)
from retrycheck.report.outlines import ObligationOutline, OperationOutline
from retrycheck.report.reading import LazyReport
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.schema.options import is_selected
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.summaries import OperationSummary

BOOKKEEPING = "a `bookkeeping` mark"
INCOMPLETE_CHECK = "an incomplete check of {}"
KNOWN_FINDING = "a known or accepted finding of {}"

_DEFAULT_REQUIREMENTS = ("idempotency", "race_freedom", "recoverability")
_MAX_MEMOIZED_OPERATION_COUNT = 100_000

# A declaration key, and whether the path to it has the exemption in question.
Node = tuple[str, bool]
Operation = OperationSummary | OperationOutline
_Obligations = tuple[ObligationOutline | None, ...]


class Edge(NamedTuple):
    """An operation has `step_count` writes or sends on `target`.

    `exempt_counts` has the number of those under each exemption.
    """

    target: str
    step_count: int
    exempt_counts: Mapping[str, int]
    is_inbox: bool


class _Successors(NamedTuple):
    """The number of steps to each node. No operation receives from one of `leaves`."""

    inputs: dict[Node, int]
    leaves: dict[Node, int]


class PathCounts:
    """`counts` omits the paths that end in the `leaves` of its nodes, which are most."""

    def __init__(self, counts: Counter[Node], leaves: dict[Node, dict[Node, int]]) -> None:
        self._counts, self._leaves = counts, leaves

    def __getitem__(self, node: Node) -> int:
        return self._totals[node]

    @functools.cached_property
    def _totals(self) -> Counter[Node]:
        return self.subtract(PathCounts(Counter(), {}))

    def collect_nodes(self) -> set[Node]:
        return set(self._counts).union(*self._leaves.values())

    def subtract(self, other: "PathCounts") -> Counter[Node]:
        """Return the difference for each node, which can be negative."""
        totals = self._counts.copy()
        totals.subtract(other._counts)
        for node in self._leaves.keys() | other._leaves.keys():
            terms = [(self._leaves.get(node, {}), self._counts[node])]
            if (other_leaves := other._leaves.get(node, {})) == terms[0][0]:
                terms = [(other_leaves, self._counts[node] - other._counts[node])]
            else:
                terms.append((other_leaves, -other._counts[node]))
            for leaves, count in terms:
                for leaf, step_count in leaves.items() if count else ():
                    totals[leaf] = totals.get(leaf, 0) + count * step_count
        return totals


class StepGraph:
    """The operations of one model, under the names that they have after the edit.

    `operations` maps each of these names to the summary, and `own_names` to another name in that
    model. Levels and findings are those of `report`, because the comparison of verdicts covers
    their changes.
    """

    def __init__(
        self,
        report: LazyReport,
        operations: Mapping[str, Operation],
        own_names: Mapping[str, str],
        new_keys: Mapping[str, str],
    ) -> None:
        self._report, self._operations = report, operations
        self._own_names, self._new_keys = own_names, new_keys
        self._edges: dict[str, list[Edge]] = {}
        self._exemptions: dict[str, set[str]] = {}
        self._successors: dict[tuple[Node, str], _Successors] = {}
        self.receivers = defaultdict[str, list[str]](list)
        for name in sorted(operations):
            for key in operations[name].targets[:1]:
                self.receivers[get_channel_key(new_keys.get(key, key))].append(name)

    def list_edges(self, input_key: str) -> list[Edge]:
        if input_key not in self.receivers:
            return []
        if input_key not in self._edges:
            edges = (e for name in self.receivers[input_key] for e in self._iter_edges(name))
            self._edges[input_key] = sorted(edges, key=lambda edge: edge.target)
        return self._edges[input_key]

    def collect_exemptions(self, input_keys: Iterable[str]) -> set[str]:
        """Return those of the steps of the receivers of `input_keys`."""
        keys = [key for key in input_keys if key in self.receivers]
        for key in keys:
            if key not in self._exemptions:
                self._exemptions[key] = {t for e in self.list_edges(key) for t in e.exempt_counts}
        return set[str]().union(*(self._exemptions[key] for key in keys))

    def collect_reached_keys(self, input_keys: Iterable[str]) -> set[str]:
        """Return `input_keys`, and the targets of the steps that they lead to."""
        reached = set(input_keys)
        stack = list(reached & self.receivers.keys())
        while stack:
            targets = {edge.target for edge in self.list_edges(stack.pop())} - reached
            reached |= targets
            stack += (key for key in targets if key in self.receivers)
        return reached

    def has_work(self, key: str) -> bool:
        """Return whether a step on `key` lacks `bookkeeping`."""
        return any(
            edge.target == key and edge.exempt_counts.get(BOOKKEEPING, 0) < edge.step_count
            for name in self._users.get(key, ())
            for edge in self._iter_edges(name)
        )

    def count_paths(self, input_keys: Iterable[str], exemption: str) -> PathCounts:
        """Count the paths from `input_keys` to each node. A path passes through a cycle once."""
        starts = [(key, False) for key in input_keys]
        successors: dict[Node, _Successors] = {}
        postorder, stack = list[Node](), [(node, False) for node in starts]
        while stack:
            node, is_expanded = stack.pop()
            if is_expanded:
                postorder.append(node)
            elif node not in successors:
                found = successors[node] = self._get_successors(node, exemption)
                stack.append((node, True))
                stack += [(other, False) for other in found.inputs if other not in successors]
        counts, visited = Counter(starts), set[Node]()
        for node in reversed(postorder):
            visited.add(node)
            for successor, step_count in successors[node].inputs.items():
                if successor not in visited:
                    counts[successor] = counts.get(successor, 0) + counts[node] * step_count
        return PathCounts(counts, {node: found.leaves for node, found in successors.items()})

    @functools.cached_property
    def _users(self) -> dict[str, list[str]]:
        users = defaultdict[str, list[str]](list)
        for name, operation in self._operations.items():
            for key in operation.targets:
                users[get_channel_key(self._new_keys.get(key, key))].append(name)
        return users

    def _get_successors(self, node: Node, exemption: str) -> _Successors:
        key, is_exempt = node
        if is_exempt or exemption not in self.collect_exemptions([key]):
            exemption = ""
        if (node, exemption) not in self._successors:
            found = self._successors[node, exemption] = _Successors({}, {})
            # A poller's write to its own row creates no input.
            for edge in (edge for edge in self.list_edges(key) if edge.target != key):
                exempt_count = (
                    edge.step_count if is_exempt else edge.exempt_counts.get(exemption, 0)
                )
                counts = found.inputs if edge.target in self.receivers else found.leaves
                for state, count in ((True, exempt_count), (False, edge.step_count - exempt_count)):
                    if count:
                        counts[edge.target, state] = counts.pop((edge.target, state), 0) + count
        return self._successors[node, exemption]

    def _iter_edges(self, name: str) -> Iterator[Edge]:
        operation, outline = self._operations[name], self._report.model_outline
        keys = operation.targets
        if self._new_keys and not self._new_keys.keys().isdisjoint(keys):
            keys = tuple(self._new_keys.get(key, key) for key in keys)
        obligations = [outline.obligations.get(f"{name}/{r}") for r in _DEFAULT_REQUIREMENTS]
        names, select = (name, self._own_names.get(name, name)), self._report.header.options.select
        is_shared = isinstance(operation, OperationOutline)
        edges = (_list_shared_edges if is_shared else _list_edges)(
            *names, operation, keys, select, tuple(obligations)
        )
        return (edge for edge in edges if not edge.is_inbox or edge.target in self.receivers)


def _list_edges(
    name: str,
    own_name: str,
    operation: Operation,
    new_keys: tuple[str, ...],
    select: tuple[str, ...],
    obligations: _Obligations,
) -> list[Edge]:
    """`new_keys` has the key of each target after the edit."""
    scopes, edges = list(_iter_exemptions(name, operation, select, obligations)), []
    for key, new_key, (_, count) in zip(
        operation.targets, new_keys, operation.statement_counts, strict=False
    ):
        if not count:
            continue
        target = get_channel_key(new_key)
        counts = Counter(
            f"a `{mark.kind}` mark"
            for mark in operation.marks
            if is_step_mark_on(mark, own_name, key) and not mark.subject.startswith("read: ")
        )
        table_subject = key.replace(f"table {get_service_name(own_name)}.", "table ", 1)
        table_marks = [mark for mark in operation.marks if mark.subject == table_subject]
        counts[BOOKKEEPING] += count * len(table_marks)
        names = _get_target_name(key), _get_target_name(target)
        counts.update({text: count for text, scope in scopes if scope in ("", *names)})
        exempt_counts = {text: min(number, count) for text, number in counts.items() if number}
        edges.append(Edge(target, count, exempt_counts, any(m.is_inbox for m in table_marks)))
    return edges


# On a server, the outlines of the unchanged services outlive a comparison.
_list_shared_edges = memoize_by_identity(
    _MAX_MEMOIZED_OPERATION_COUNT, lambda *values: (*values[:-1], *values[-1])
)(_list_edges)


def _iter_exemptions(
    name: str, operation: Operation, select: tuple[str, ...], obligations: _Obligations
) -> Iterator[tuple[str, str]]:
    """Yield each exemption of `name` with its target, which is empty if it covers all steps."""
    yield from ((f"an opt-out of {each}", "") for each in operation.opt_outs if each != "rollout")
    kinds = {"abandoned": "an `abandoned` mark", "reconciles": "a `reconciles` mark"}
    yield from ((kinds[mark.kind], "") for mark in operation.marks if mark.kind in kinds)
    targets = [(entry.requirement, entry.finding_key.target) for entry in operation.acceptances]
    for requirement, obligation in zip(_DEFAULT_REQUIREMENTS, obligations, strict=True):
        if not is_selected(f"{name}/{requirement}", select):
            yield f"a check of {requirement} that --select omits", ""
        elif obligation is not None:
            targets += ((requirement, finding.target) for finding in obligation.findings)
            if obligation.check_cause is not None:
                yield INCOMPLETE_CHECK.format(requirement), ""
            if is_below_default(level := obligation.requirement.level, name, operation):
                yield f"the level {level}", ""
    for requirement, target in targets:
        # A loss on one target can hide that of a later step.
        is_general = requirement == "recoverability" or target == name
        yield KNOWN_FINDING.format(requirement), "" if is_general else target


def _get_target_name(key: str) -> str:
    """Return the name by which a finding refers to the declaration `key`."""
    kind, _, name = key.partition(" ")
    return name.partition(".")[2] if kind == "table" else name
