"""Compares, for each input, the effects that it reaches on paths with an exemption.

An *effect* is a write to a table, a call to an external, or a publish that has no subscriber. An
*exemption* is a mark, an opt-out, a level, an `accept` or a known finding that keeps the loss or
the repeat of a step from being a new finding. That of a send covers all effects of its receivers.
"""

import functools
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import NamedTuple

from retrycheck.report.comparison.exempt_work import (
    get_channel_key,
    is_below_default,
    is_step_mark_on,
)
from retrycheck.report.comparison.renames import Renames
from retrycheck.report.outlines import OperationOutline
from retrycheck.report.reading import LazyReport
from retrycheck.schema.options import is_selected
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.summaries import OperationSummary

_BOOKKEEPING = "a `bookkeeping` mark"
_REPEAT_OPT_OUT = "an opt-out of idempotency"
_KNOWN_FINDING = "a known or accepted finding of {}"
_DEFAULT_REQUIREMENTS = ("idempotency", "race_freedom", "recoverability")

# A declaration key, and whether the path to it has the exemption in question.
_Node = tuple[str, bool]
_Operation = OperationSummary | OperationOutline


class _Edge(NamedTuple):
    """`operation` has `step_count` writes or sends on `target`.

    `exempt_counts` has the number of those under each exemption.
    """

    operation: str
    target: str
    step_count: int
    exempt_counts: Mapping[str, int]


def iter_exempt_paths(report: LazyReport, renames: Renames) -> Iterator[tuple[str, str]]:
    """Yield each operation that gives an input a further exempt path, with a phrase."""
    summaries = (*renames.old.values(), *renames.new.values())
    if not all(each.targets and each.statement_counts for each in summaries):
        return
    old = {renames.rename_operation(name): name for name in renames.old}
    old_links = {
        name: _count_links(renames.old[each], renames.new_keys) for name, each in old.items()
    }
    links = {name: _count_links(each, {}) for name, each in renames.new.items()}
    gained, lost = _subtract_links(links, old_links), _subtract_links(old_links, links)
    polled_keys = {each.targets[0] for each in renames.new.values()}

    def is_channel(key: str) -> bool:
        return key.startswith(("topic ", "operation ")) or key in polled_keys

    has_new_send = any(is_channel(key) for pairs in gained.values() for _, key in pairs)
    rerouted = [pair for pair in _iter_rerouted_sends(renames) if is_channel(pair[1])]
    # Only these need the whole model. `iter_exempt_work` covers a further step with work.
    if has_new_send or (gained and lost) or rerouted:
        input_keys = {key for pairs in (*gained.values(), *lost.values()) for key, _ in pairs}
        comparer = _PathComparer(report, renames, old)
        yield from comparer.iter_weakenings(sorted(input_keys), gained)
        for name, key in rerouted:
            input_key = get_channel_key(renames.new[name].targets[0])
            yield from ((name, text) for text in comparer.iter_alternatives(input_key, key))


def _iter_rerouted_sends(renames: Renames) -> Iterator[tuple[str, str]]:
    """Yield each operation with the target of each send that has lost or changed a condition."""
    for name, old_name in renames.operations.items():
        old, new = renames.old[old_name].send_conditions, renames.new[name].send_conditions
        for digest in old if old != new else ():
            if (renamed := renames.rename_references(old_name, digest)) not in new:
                yield from ((name, key) for key, _ in renamed.references[:1])


def _count_links(
    operation: OperationSummary, new_keys: Mapping[str, str]
) -> Counter[tuple[str, str]]:
    """Count the writes and sends of `operation` by the keys of its input and of their target."""
    keys = [get_channel_key(new_keys.get(key, key)) for key in operation.targets]
    pairs = zip(keys, operation.statement_counts, strict=False)
    return Counter({(keys[0], key): count for key, (_, count) in pairs if count})


def _subtract_links(
    left: Mapping[str, Counter[tuple[str, str]]], right: Mapping[str, Counter[tuple[str, str]]]
) -> dict[str, Counter[tuple[str, str]]]:
    return {n: rest for n, each in left.items() if (rest := each - right.get(n, Counter()))}


class _Graph:
    """The operations of one model, under the names that they have after the edit.

    `operations` maps each of these names to the name in that model, and the summary. Levels and
    findings are those of `report`, because the comparison of verdicts covers their changes.
    """

    def __init__(
        self,
        report: LazyReport,
        operations: Mapping[str, tuple[str, _Operation]],
        new_keys: Mapping[str, str],
    ) -> None:
        self._report, self._operations, self._new_keys = report, operations, new_keys
        self._edges: dict[str, list[_Edge]] = {}
        self.receivers = defaultdict[str, list[str]](list)
        for name, (_, operation) in sorted(operations.items()):
            for key in operation.targets[:1]:
                self.receivers[self._rename_key(key)].append(name)

    def list_edges(self, input_key: str) -> list[_Edge]:
        if input_key not in self._edges:
            edges = (
                e for name in self.receivers.get(input_key, ()) for e in self._iter_edges(name)
            )
            self._edges[input_key] = sorted(edges, key=lambda edge: edge.target)
        return self._edges[input_key]

    def collect_reached_keys(self, input_keys: Iterable[str]) -> set[str]:
        """Return `input_keys`, and the targets of the steps that they lead to."""
        reached, stack = set[str](), list(input_keys)
        while stack:
            if (key := stack.pop()) not in reached:
                reached.add(key)
                stack += (edge.target for edge in self.list_edges(key))
        return reached

    def count_paths(self, input_keys: Iterable[str], exemption: str) -> Counter[_Node]:
        """Count the paths from `input_keys` to each node. A path passes through a cycle once."""
        starts = [(key, False) for key in input_keys]
        successors: dict[_Node, list[tuple[_Node, int]]] = {}
        postorder, stack = list[_Node](), [(node, False) for node in starts]
        while stack:
            node, is_expanded = stack.pop()
            if is_expanded:
                postorder.append(node)
            elif node not in successors:
                successors[node] = list(self._iter_successors(node, exemption))
                stack += [(node, True), *((each, False) for each, _ in successors[node])]
        indexes, counts = {node: index for index, node in enumerate(postorder)}, Counter(starts)
        for node in reversed(postorder):
            for successor, step_count in successors[node]:
                if indexes[successor] < indexes[node]:
                    counts[successor] += counts[node] * step_count
        return counts

    def _iter_successors(self, node: _Node, exemption: str) -> Iterator[tuple[_Node, int]]:
        key, is_exempt = node
        # A poller's write to its own row creates no input.
        for edge in (each for each in self.list_edges(key) if each.target != key):
            exempt_count = edge.step_count if is_exempt else edge.exempt_counts.get(exemption, 0)
            if exempt_count:
                yield (edge.target, True), exempt_count
            if edge.step_count > exempt_count:
                yield (edge.target, False), edge.step_count - exempt_count

    def _rename_key(self, key: str) -> str:
        return get_channel_key(self._new_keys.get(key, key))

    def _iter_edges(self, name: str) -> Iterator[_Edge]:
        own_name, operation = self._operations[name]
        scopes = list(self._iter_exemptions(name))
        for key, (_, count) in zip(operation.targets, operation.statement_counts, strict=False):
            target = self._rename_key(key)
            counts = Counter(
                f"a `{mark.kind}` mark"
                for mark in operation.marks
                if is_step_mark_on(mark, own_name, key) and not mark.subject.startswith("read: ")
            )
            table_subject = key.replace(f"table {get_service_name(own_name)}.", "table ", 1)
            table_marks = [mark for mark in operation.marks if mark.subject == table_subject]
            counts[_BOOKKEEPING] += count * len(table_marks)
            names = _get_target_name(key), _get_target_name(target)
            counts.update({text: count for text, scope in scopes if scope in ("", *names)})
            is_inbox = any(mark.is_inbox for mark in table_marks) and target not in self.receivers
            if count and not is_inbox:
                yield _Edge(name, target, count, {t: min(n, count) for t, n in counts.items() if n})

    def _iter_exemptions(self, name: str) -> Iterator[tuple[str, str]]:
        """Yield each exemption of `name` with its target, which is empty if it covers all steps."""
        _, operation = self._operations[name]
        obligations = self._report.model_outline.obligations
        yield from (
            (f"an opt-out of {each}", "") for each in operation.opt_outs if each != "rollout"
        )
        kinds = {"abandoned": "an `abandoned` mark", "reconciles": "a `reconciles` mark"}
        yield from ((kinds[mark.kind], "") for mark in operation.marks if mark.kind in kinds)
        targets = [(entry.requirement, entry.finding_key.target) for entry in operation.acceptances]
        for requirement in _DEFAULT_REQUIREMENTS:
            if not is_selected(f"{name}/{requirement}", self._report.header.options.select):
                yield f"a check of {requirement} that --select omits", ""
            elif obligation := obligations.get(f"{name}/{requirement}"):
                targets += ((requirement, finding.target) for finding in obligation.findings)
                if obligation.check_cause is not None:
                    yield f"an incomplete check of {requirement}", ""
                if is_below_default(level := obligation.requirement.level, name, operation):
                    yield f"the level {level}", ""
        for requirement, target in targets:
            # A loss on one target can hide that of a later step.
            is_general = requirement == "recoverability" or target == name
            yield _KNOWN_FINDING.format(requirement), "" if is_general else target


def _may_replace(key: str, lost_keys: Collection[str], exemption: str) -> bool:
    """An `accept` of a duplicate covers every sender, unless it takes over work of its kind."""
    if exemption != _KNOWN_FINDING.format("idempotency"):
        return bool(lost_keys)
    return any(each.partition(" ")[0] == key.partition(" ")[0] for each in lost_keys)


def _get_target_name(key: str) -> str:
    """Return the name by which a finding refers to the declaration `key`."""
    kind, _, name = key.partition(" ")
    return name.partition(".")[2] if kind == "table" else name


class _PathComparer:
    """`old_names` maps the new name of each of `renames.old` to its old one."""

    def __init__(self, report: LazyReport, renames: Renames, old_names: Mapping[str, str]) -> None:
        self._report = report
        operations: dict[str, tuple[str, _Operation]] = {
            name: (name, operation) for name, operation in report.model_outline.operations.items()
        }
        old_operations = {n: pair for n, pair in operations.items() if n not in renames.new}
        old_operations |= {name: (old, renames.old[old]) for name, old in old_names.items()}
        self._base = _Graph(report, old_operations, renames.new_keys)
        self._current = _Graph(report, operations, {})

    def iter_weakenings(
        self, input_keys: list[str], gained: Mapping[str, Counter[tuple[str, str]]]
    ) -> Iterator[tuple[str, str]]:
        """`input_keys` are those of the edited operations, and `gained` has their new steps."""
        root_keys = self._select_roots(input_keys)
        gaining_keys = {key for pairs in gained.values() for key, _ in pairs}
        reached = self._current.collect_reached_keys(gaining_keys)
        edges = [edge for key in reached for edge in self._current.list_edges(key)]
        blamed = dict[str, str]()
        for exemption in sorted({text for edge in edges for text in edge.exempt_counts}):
            gains, net_losses, _ = self._compare_paths(root_keys, exemption)
            effects = {key for key in gains if key in net_losses or self._is_work(key, exemption)}
            # The removal of an exempt path from another input must not offset a new one.
            for key in {*gaining_keys, *root_keys} & self._base.receivers.keys():
                gains, losses, checked_keys = self._compare_paths([key], exemption)
                effects |= gains & (net_losses | checked_keys)
                effects |= {each for each in gains if _may_replace(each, losses, exemption)}
            for name, pairs in gained.items() if effects else ():
                if keys := effects & self._current.collect_reached_keys(key for _, key in pairs):
                    text = f"its new step or input leads to work on {min(keys)} under {exemption}"
                    blamed.setdefault(name, text)
        yield from blamed.items()

    def _select_roots(self, input_keys: list[str]) -> list[str]:
        """Return those of `input_keys` that no other one leads to, and one of each cycle."""
        graphs = [(self._base, set[str]()), (self._current, set[str]())]
        for graph, reached in graphs:
            targets = (e.target for k in input_keys for e in graph.list_edges(k) if e.target != k)
            reached |= graph.collect_reached_keys(targets)

        def is_covered(key: str) -> bool:
            return all(key in reached or key not in graph.receivers for graph, reached in graphs)

        root_keys = [key for key in input_keys if not is_covered(key)]
        graphs = [(graph, graph.collect_reached_keys(root_keys)) for graph, _ in graphs]
        for key in (each for each in input_keys if not is_covered(each)):
            root_keys.append(key)
            graphs = [(g, reached | g.collect_reached_keys([key])) for g, reached in graphs]
        return root_keys

    def iter_alternatives(self, input_key: str, send_key: str) -> Iterator[str]:
        """Yield a phrase if `send_key` is an exempt path to an effect that has a checked one."""
        graph = self._current
        keys = filter(self._is_effect, graph.collect_reached_keys([send_key]))
        edges = (e for k in graph.collect_reached_keys([input_key]) for e in graph.list_edges(k))
        effects, exemptions = sorted(keys), {text for e in edges for text in e.exempt_counts}
        for exemption in sorted(exemptions):
            old, new = (each.count_paths([input_key], exemption) for each in (self._base, graph))
            behind = graph.count_paths([send_key], exemption)
            is_marked = any(
                edge.target == send_key and exemption in edge.exempt_counts
                for edge in graph.list_edges(input_key)
            )
            for key in effects:
                is_exempt = new[key, True] and (is_marked or behind[key, True])
                if is_exempt and old[key, False] > (0 if is_marked else behind[key, False]):
                    yield f"other inputs may now reach work on {key} under {exemption}"

    def _compare_paths(self, input_keys: Collection[str], exemption: str) -> list[set[str]]:
        """Return the effects with more exempt paths, with fewer others, and with others before."""
        old, new = (g.count_paths(input_keys, exemption) for g in (self._base, self._current))
        return [
            {key for key, is_exempt in nodes if is_exempt == expected and self._is_effect(key)}
            for nodes, expected in ((new - old, True), (old - new, False), (old, False))
        ]

    def _is_effect(self, key: str) -> bool:
        if key.startswith("external "):
            declaration = self._report.get_declaration(key)
            return declaration is None or declaration.members.get("idempotency") != "read_only"
        has_receiver = key in self._base.receivers or key in self._current.receivers
        return key.startswith("table ") or not has_receiver

    def _is_work(self, key: str, exemption: str) -> bool:
        """Return whether a path to `key` under `exemption` needs a review if it replaces none."""
        is_marked_call = exemption == _BOOKKEEPING and key.startswith("external ")
        return (is_marked_call or exemption == _REPEAT_OPT_OUT) and key in self._work_keys

    @functools.cached_property
    def _work_keys(self) -> set[str]:
        """The targets of the steps without `bookkeeping`."""
        return {
            edge.target
            for key in self._current.receivers
            for edge in self._current.list_edges(key)
            if edge.exempt_counts.get(_BOOKKEEPING, 0) < edge.step_count
        }
