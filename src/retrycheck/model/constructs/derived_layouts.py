"""Finds the slots that a derived value can reach or meet, and the tuple that each must hold.

Slots are unified in both directions. So a field from outside that meets a derived value gets free
parts, and can equal it. Only the services that share such a slot are visited.
"""

import functools
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping

from cachetools import LRUCache

from retrycheck.model.constructs.derived_constraints import (
    CARRYING_KINDS,
    Interface,
    SlotClasses,
    describe_fixed_field,
    describe_interface,
    merge_interfaces,
)
from retrycheck.model.constructs.derived_slots import SHARED_KINDS, Slot, can_widen
from retrycheck.model.declarations import Message
from retrycheck.model.errors import Diagnostic, InvalidModelError
from retrycheck.model.limits import MAX_DERIVED_PARTS
from retrycheck.model.linking.linker import LinkState
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import compute_digest

# The kind of each part after the first, which is the tag or the whole of any other value.
Layout = tuple[str, ...]
# A load needs one for each round in which it finds further services.
_MAX_SOLVER_COUNT = 16


class LayoutFinder:
    """Solves again only if an edit changes a topic or the interface of a service."""

    def __init__(self) -> None:
        self._solvers = LRUCache[bytes, _Solver](_MAX_SOLVER_COUNT)

    def find_layouts(self, *states: LinkState) -> tuple[dict[Slot, Layout], list[str]]:
        """Return the layout of each slot that holds a tuple, and the services that can use one.

        The result fits each of `states`. Raises `InvalidModelError`.
        """
        compiled = (item for state in states for item in state.compiled_services.items())
        names, services = {name for name, item in compiled if item.has_derived_values}, list[str]()
        if not names:
            return {}, []
        while len(names) > len(services):
            services = sorted(names)
            parts = [_describe_versions(states, name) for name in services]
            topic_digests = sorted(compute_digest(state.topics.digests) for state in states)
            key = compute_digest(([part.digest for part in parts], topic_digests))
            if key not in self._solvers:
                self._solvers[key] = _Solver([state.topics.values for state in states], parts)
            solver = self._solvers[key]
            for (namespace, name), state in itertools.product(solver.shared_names, states):
                names.update(state.importers.get(f"{namespace}:{name}", ()))
                names.update([get_service_name(name)] if namespace == "operation" else ())
        layouts = solver.get_layouts(parts)
        pairs = (pair for part in parts for pair in part.local_slots.items())
        return layouts | {slot: layouts[kept] for slot, kept in pairs if kept in layouts}, services


def _describe_versions(states: Iterable[LinkState], name: str) -> Interface:
    versions = {
        compiled.cache_key: describe_interface(compiled, state.intent)
        for state in states
        if (compiled := state.compiled_services.get(name))
    }
    return functools.reduce(merge_interfaces, map(versions.__getitem__, sorted(versions)))


class _Solver:
    """It depends only on the topics and on the digests of `parts`.

    `shared_names` has the namespace and the name of each shared slot that can hold a tuple.
    """

    def __init__(self, topic_maps: list[dict[str, Message]], parts: list[Interface]) -> None:
        self._classes = classes = SlotClasses()
        self._find = classes.find_root
        self._kinds = {tag: item for part in parts for tag, item in part.constraints.kinds.items()}
        self._layouts: dict[Slot, Layout | None] = {}
        self._slot_layouts: dict[Slot, Layout] | None = None
        for tag in self._kinds:
            classes.unify_slots(("derived", tag), ("derived", tag))
        for first, *others in (group for part in parts for group in part.classes):
            classes.parents.setdefault(first, first)
            for slot in others:
                classes.unify_slots(slot, first)
        self._fixed_fields = {
            slot: describe_fixed_field(name, str(slot[1]))
            for slot in classes.parents
            if slot[0] == "topic"
            for topics in topic_maps
            if (topic := topics.get(str(slot[1]))) and (name := str(slot[2])) in topic.fields
            if not can_widen(name, topic.fields[name])
        }
        self._fixed = set(self._fixed_fields).union(*(part.fixed for part in parts))
        self._initial = set[Slot]().union(*(part.initial for part in parts))
        # By the root of a class: its tags, and the classes of the values with such an argument.
        self._tags: dict[Slot, list[str]] = {}
        self._containers: dict[Slot, set[Slot]] = {}
        for tag in self._kinds:
            self._tags.setdefault(root := self._find(("derived", tag)), []).append(tag)
            for argument in self._list_arguments(tag):
                self._containers.setdefault(argument, set()).add(root)
        uses = defaultdict[Slot, set[Slot]](set)
        for position, slot in (pair for part in parts for pair in part.constraints.optional_pairs):
            uses[position].add(slot)
        self._unify_external_uses(uses, set[str]().union(*(p.constraints.looked_up for p in parts)))
        self.shared_names = {
            (SHARED_KINDS[str(slot[0])], str(slot[1]))
            for slot in classes.parents
            if slot[0] in SHARED_KINDS and self._find(slot) in self._tags
        }
        # Another service can have the `lookup`.
        self.shared_names.update(
            ("external", str(position[1]))
            for position, slots in uses.items()
            if position[0] == "key" and any(self._find(slot) in self._tags for slot in slots)
        )

    def _list_arguments(self, tag: str) -> list[Slot]:
        return [self._find(("argument", tag, index)) for index in range(len(self._kinds[tag]))]

    def _contains(self, outer: Slot, inner: Slot) -> bool:
        """Tell whether a value of the class `outer` can have one of `inner` among its parts."""
        pending, visited = [inner] if outer in self._tags else [], set[Slot]()
        for root in pending:
            if outer in self._containers.get(root, ()):
                return True
            if root in self._containers:
                self._containers[root] = containers = set(map(self._find, self._containers[root]))
                pending += containers - visited
                visited |= containers
        return outer in visited

    def _unify_external_uses(self, uses: Mapping[Slot, set[Slot]], looked_up: set[str]) -> None:
        """Unify the uses of one position of an external, if a value there can be from elsewhere.

        It can if a `lookup` asks for it, or if a message, a request, a result or an initial row
        carries it. Otherwise a derived key differs from all others, as one with more parts does. So
        does a key that the derived one contains, or that cannot hold a tuple.
        """
        ordered = [
            (position, sorted(uses[position], key=repr)) for position in sorted(uses, key=repr)
        ]
        is_changed, tags, parents = True, self._tags, self._classes.parents
        while is_changed:
            is_changed = False
            fixed = self._fixed.union(map(self._find, self._fixed & parents.keys()))
            carried = {self._find(s) for s in parents if s[0] in CARRYING_KINDS}
            carried.update(map(self._find, self._initial))
            for position, slots in ordered:
                roots = dict.fromkeys(map(self._find, slots))
                wide = [
                    r for r in roots if r in tags and (r in carried or position[1] in looked_up)
                ]
                for root in (position, *roots) if wide else ():
                    first, second = self._find(root), self._find(wide[0])
                    if first == second or first in fixed:
                        continue
                    if not (self._contains(first, second) or self._contains(second, first)):
                        self._classes.unify_slots(first, second)
                        tags[second] += tags.pop(first, ())
                        containers = self._containers.pop(first, ())
                        self._containers.setdefault(second, set()).update(containers)
                        is_changed = True

    def get_layouts(self, parts: list[Interface]) -> dict[Slot, Layout]:
        """Return those of the slots of the interfaces. `parts` has the locations for an error."""
        if self._slot_layouts is None:
            if diagnostics := self._list_errors(parts):
                raise InvalidModelError(diagnostics)
            roots = sorted(self._tags, key=lambda root: min(self._tags[root]))
            layouts = {root: self._compute_layout(root, parts) for root in roots}
            pairs = ((slot, self._find(slot)) for slot in self._classes.parents)
            self._slot_layouts = {slot: layouts[root] for slot, root in pairs if root in layouts}
        return self._slot_layouts

    def _list_errors(self, parts: list[Interface]) -> list[Diagnostic]:
        tags, diagnostics = self._tags, list[Diagnostic]()
        if not tags.keys().isdisjoint(map(self._find, self._fixed & self._classes.parents.keys())):
            reasons = {slot: text for p in parts for slot, text in p.constraints.fixed.items()}
            kept = {slot: other for part in parts for slot, other in part.local_slots.items()}
            diagnostics += (
                _describe_error(
                    parts,
                    min(tags[root]),
                    f"this value reaches or meets one that cannot be derived: {reason}",
                    "declare that one as a `string`, and compare it only by `==` and `!=`",
                )
                for slot, reason in sorted((reasons | self._fixed_fields).items(), key=repr)
                if (root := self._find(kept.get(slot, slot))) in tags
            )
        for constraints in (part.constraints for part in parts if part.constraints.results):
            results = set(map(self._find, constraints.results))
            diagnostics += (
                _describe_error(
                    parts,
                    tag,
                    "this value can equal the result of a call, which its service sees as opaque",
                    "derive the value in the caller too, in place of using the result",
                )
                for tag in sorted(constraints.kinds)
                if self._find(("derived", tag)) in results
            )
        return diagnostics

    def _compute_layout(self, root: Slot, parts: list[Interface]) -> Layout:
        if (layout := self._layouts.get(root)) is not None or root not in self._tags:
            return layout or ()
        counts = Counter[str]()
        for tag in sorted(self._tags[root]):
            kinds = list(self._kinds[tag])
            for argument in self._list_arguments(tag):
                if argument == root or self._contains(argument, root):
                    message = "this value can be one of its own arguments, so it has no finite form"
                    hint = (
                        "keep it apart from its arguments: in a field, a column or a table of its "
                        "own, and under another name for each hop"
                    )
                    raise InvalidModelError([_describe_error(parts, tag, message, hint)])
                kinds += self._compute_layout(argument, parts)
            counts |= Counter(kinds)
            if counts.total() > MAX_DERIVED_PARTS:
                message = (
                    f"this value has more than {MAX_DERIVED_PARTS} parts, nested ones included"
                )
                hint = "derive it from fewer values"
                raise InvalidModelError([_describe_error(parts, tag, message, hint)])
        self._layouts[root] = layout = tuple(sorted(counts.elements(), reverse=True))
        return layout


def _describe_error(parts: list[Interface], tag: str, message: str, hint: str) -> Diagnostic:
    text = f"`derive({tag.rpartition('(')[0]}, ...)`: {message}"
    location = next(p.constraints.tags[tag] for p in parts if tag in p.constraints.tags)
    return Diagnostic("unsupported-construct", text, hint, location)
