"""Tells which operations of a cut get inputs from outside. That depends on the whole model."""

from collections.abc import Collection, Container
from typing import NamedTuple

from retrycheck.analysis.footprints import Channel
from retrycheck.graphs import iter_components
from retrycheck.planner.intent.views import RunView


class Roots(NamedTuple):
    """Only senders outside the cut lead to `idle_operations`."""

    operations: frozenset[str]
    idle_operations: frozenset[str]


class _Input(NamedTuple):
    """The senders of an operation's inputs. With `is_start`, inputs also come from outside."""

    senders: list[str]
    is_start: bool


def find_roots(view: RunView, open_topics: Container[str], names: Collection[str]) -> Roots:
    graph = _InputGraph(view, open_topics)
    roots = {name for name in names if graph.get_input(name).is_start}
    reached = graph.collect_receivers(roots, names)
    roots.update(name for name in names if name not in reached and graph.is_on_first_cycle(name))
    return Roots(frozenset(roots), frozenset(names) - graph.collect_receivers(roots, names))


class _InputGraph:
    """Its nodes are topics, requests and pollers. It reads only the services that it visits."""

    def __init__(self, view: RunView, open_topics: Container[str]) -> None:
        self._view, self._open_topics = view, open_topics
        self._inputs: dict[Channel, _Input] = {}
        self._pollers: set[Channel] = set()

    def get_input(self, name: str) -> _Input:
        return self._inputs[self._add_node(name)]

    def collect_receivers(self, roots: Collection[str], names: Collection[str]) -> set[str]:
        """Return `roots`, and those of `names` to which they lead within `names`."""
        reached = set(roots)
        while added := {
            n for n in names if n not in reached and reached.intersection(self.get_input(n).senders)
        }:
            reached |= added
        return reached

    def is_on_first_cycle(self, name: str) -> bool:
        """Tell whether all that leads to the input of `name` is a cycle through that input."""
        if self._view.get_profile(name).service.operations[name].poll is not None:
            return False
        nodes = [self._add_node(name)]
        visited = set(nodes)
        for node in nodes:
            if self._inputs[node].is_start:
                return False
            nodes += (other for other in self._list_sources(node) if other not in visited)
            visited.update(self._list_sources(node))
        # A poller that nothing leads to gets no input, so it cannot start the cycle.
        components = iter_components(nodes[:1], self._list_sources)
        return all(nodes[0] in item or self._pollers.issuperset(item) for item in components)

    def _list_sources(self, node: Channel) -> list[Channel]:
        return list(dict.fromkeys(map(self._add_node, self._inputs[node].senders)))

    def _add_node(self, name: str) -> Channel:
        profile = self._view.get_profile(name)
        poll, channel = (
            profile.service.operations[name].poll,
            profile.footprints[name].input_channel,
        )
        if poll is not None:
            channel = Channel(name, is_topic=False)
            self._pollers.add(channel)
        if channel in self._inputs:
            return channel
        if poll is not None:
            senders = [n for n, _ in profile.table_writers.get(poll.table, ()) if n != name]
            is_start = profile.service.tables[poll.table].initial != "absent"
        else:
            senders = self._view.list_senders(channel)
            opened = self._open_topics if channel.is_topic else profile.service.open_requests
            is_start = not senders or channel.name in opened
        self._inputs[channel] = _Input(senders, is_start)
        return channel
