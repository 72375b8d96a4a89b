"""Finds the slots that a derived value can reach or meet, and the tuple that each must hold.

Slots are unified in both directions. So a field from outside that meets a derived value gets free
parts, and can equal it. Only the services that share such a slot are visited.
"""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from retrycheck.model.compiler.services import CompiledService
from retrycheck.model.constructs.derived_slots import (
    OPTIONAL_KINDS,
    SHARED_KINDS,
    Slot,
    SlotVisitor,
    can_widen,
)
from retrycheck.model.constructs.derived_values import get_tag, is_derived, split_derived_value
from retrycheck.model.declarations import Operation
from retrycheck.model.errors import Diagnostic, InvalidModelError
from retrycheck.model.expressions import Binary, Expression, InputField, iter_nodes
from retrycheck.model.intent import NO_COUNTS, Intent
from retrycheck.model.limits import MAX_DERIVED_PARTS
from retrycheck.model.linking.linker import LinkState
from retrycheck.model.steps import Call, Lookup, get_expressions, iter_steps
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.schema.locations import Location
from retrycheck.schema.requirements import get_service_name

# The kind of each part after the first, which is the tag or the whole of any other value.
Layout = tuple[str, ...]


@dataclass
class Constraints:
    """What one service says of slots. `fixed` has those that cannot hold a tuple, with the reason.

    `optional_pairs` has a slot of an external first. `tags` has the location of each `derive`.
    """

    pairs: set[tuple[Slot, Slot]] = field(default_factory=set)
    optional_pairs: set[tuple[Slot, Slot]] = field(default_factory=set)
    fixed: dict[Slot, str] = field(default_factory=dict)
    tags: dict[str, Location] = field(default_factory=dict)
    kinds: dict[str, list[str]] = field(default_factory=dict)
    results: set[Slot] = field(default_factory=set)
    looked_up: set[str] = field(default_factory=set)


class _Collector(SlotVisitor):
    def __init__(self, compiled: CompiledService, intent: Intent) -> None:
        super().__init__(compiled.service, intent)
        self.constraints = Constraints()
        for name, table in self.service.tables.items():
            self.convert_table(name, table)
            for column, item in table.columns.items():
                if not can_widen(column, item):
                    reason = f"the column `{column}` of `{name}` is not a `string`"
                    self.constraints.fixed[*self.get_row_slot(name), column] = reason
        for name, operation in self.service.operations.items():
            locations = compiled.locations[name]
            self._location = locations.operation
            for step in iter_steps(operation.steps) if compiled.has_derived_values else ():
                for value in filter(is_derived, iter_nodes(get_expressions(step))):
                    self.constraints.tags.setdefault(get_tag(value), locations.steps[step.index])
            self.convert_operation(operation)
            self.convert_counts(self.service.counts.get(name, NO_COUNTS))
            self._add_input(operation)

    def expand_value(self, value: Expression, target: Slot, row: Slot) -> list[Expression]:
        constraints = self.constraints
        pairs = constraints.optional_pairs if target[0] in OPTIONAL_KINDS else constraints.pairs
        pairs.update((target, slot) for slot in self._add_sources(value, row))
        return [value]

    def convert_comparison(self, comparison: Binary, row: Slot) -> Expression:
        slots = [
            s for side in (comparison.left, comparison.right) for s in self._add_sources(side, row)
        ]
        self.constraints.pairs.update(itertools.pairwise(slots))
        if comparison.orders_strings:
            reason = f"`{comparison.operator}` orders it in the service `{self.service.name}`"
            self.constraints.fixed.update(dict.fromkeys(slots, reason))
        return comparison

    def _add_sources(self, value: Expression, row: Slot) -> list[Slot]:
        constraints, slots = self.constraints, self.find_slots(value, row)
        constraints.pairs.update(itertools.pairwise(slots))
        constraints.results.update(slot for slot in slots if slot[0] == "result")
        if is_derived(value):
            tag, arguments = split_derived_value(value)
            constraints.tags.setdefault(tag, self._location)
            constraints.kinds[tag] = [kind for kind, _ in arguments]
            for position, (_, argument) in enumerate(arguments):
                converted = self.convert_expression(argument, row)
                self.expand_value(converted, ("argument", tag, position), row)
        return slots

    def _add_input(self, operation: Operation) -> None:
        constraints, owner = self.constraints, self.get_input_slot(operation)
        for name, item in operation.input.fields.items():
            if operation.poll is None and not can_widen(name, item):
                constraints.fixed[*owner, name] = _describe_fixed_field(name, str(owner[1]))
        for requirement in operation.requirements.values():
            for other in map(self.service.operations.__getitem__, requirement.joined or ()):
                slot = self.get_input_slot(other)
                constraints.pairs.update(((*owner, n), (*slot, n)) for n in requirement.key)
        keyed = {
            key.index for key in self.service.counts.get(operation.name, NO_COUNTS).effect_keys
        }
        for step in iter_steps(operation.steps):
            if isinstance(step, Lookup):
                constraints.looked_up.add(step.target)
            elif isinstance(step, Call) and step.index not in keyed:
                for name in self.list_effect_names(step.target):
                    if name not in step.values and name in operation.input.fields:
                        self.expand_value(InputField(name), ("effect", step.target, name), ())


def _describe_fixed_field(name: str, owner: str) -> str:
    return f"the field `{name}` of `{owner}` is not a plain `string`"


@memoize_by_identity(4096, lambda compiled, intent: (compiled,))
def _collect_constraints(compiled: CompiledService, intent: Intent) -> Constraints:
    """The `cache_key` of a service covers the part of `intent` that it refers to."""
    return _Collector(compiled, intent).constraints


def solve_layouts(state: LinkState, roots: Iterable[str]) -> tuple[dict[Slot, Layout], list[str]]:
    """Return the layout of each slot that holds a tuple, and the services that can use one.

    `roots` are the services that have a `derive`. Raises `InvalidModelError`.
    """
    names = set(roots)
    while True:
        services = sorted(names)
        parts = [_collect_constraints(state.compiled_services[n], state.intent) for n in services]
        solver = _Solver(state, parts)
        names.update(solver.iter_users())
        if len(names) == len(services):
            return solver.compute_layouts(), services


class _Solver:
    def __init__(self, state: LinkState, parts: list[Constraints]) -> None:
        self._state, self._parts = state, parts
        self._parents: dict[Slot, Slot] = {}
        self._tags = {tag: item for part in parts[::-1] for tag, item in part.tags.items()}
        self._kinds = {tag: item for part in parts for tag, item in part.kinds.items()}
        self._fixed = {slot: reason for part in parts for slot, reason in part.fixed.items()}
        self._layouts: dict[Slot, Layout | None] = {}
        for tag in self._kinds:
            self._unify(("derived", tag), ("derived", tag))
        for part in parts:
            for pair in part.pairs:
                self._unify(*pair)
        for slot in [slot for slot in self._parents if slot[0] == "topic"]:
            name, topic = str(slot[2]), str(slot[1])
            if not can_widen(name, state.topics.values[topic].fields[name]):
                self._fixed[slot] = _describe_fixed_field(name, topic)
        self._uses = defaultdict[Slot, set[Slot]](set)
        for position, slot in (pair for part in parts for pair in part.optional_pairs):
            self._uses[position].add(slot)
        self._unify_external_uses()

    def _find(self, slot: Slot) -> Slot:
        parents = self._parents
        while (parent := parents.get(slot, slot)) != slot:
            parents[slot] = parents[parent]
            slot = parents[slot]
        return slot

    def _unify(self, first: Slot, second: Slot) -> None:
        roots = self._find(first), self._find(second)
        self._parents[roots[0]] = self._parents[roots[1]] = roots[1]

    def _map_tags(self) -> dict[Slot, list[str]]:
        """Return the tags of each class that has some, by its root."""
        tags = defaultdict(list)
        for tag in sorted(self._kinds):
            tags[self._find(("derived", tag))].append(tag)
        return dict(tags)

    def _list_arguments(self, tag: str) -> list[Slot]:
        return [self._find(("argument", tag, index)) for index in range(len(self._kinds[tag]))]

    def _contains(self, outer: Slot, inner: Slot, tags: dict[Slot, list[str]]) -> bool:
        """Tell whether a value of the class `outer` can have one of `inner` among its parts."""
        pending, visited = [outer], set[Slot]()
        for root in pending:
            arguments = {s for tag in tags.get(root, ()) for s in self._list_arguments(tag)}
            pending += arguments - visited
            visited |= arguments
        return inner in visited

    def _unify_external_uses(self) -> None:
        """Unify the uses of one position of an external, if a value there can be from elsewhere.

        It can if a `lookup` asks for it, or if a message, a request or a result carries it.
        Otherwise a derived key differs from all others, as one with more parts does. So does a key
        that the derived one contains, or that cannot hold a tuple.
        """
        looked_up = set[str]().union(*(part.looked_up for part in self._parts))
        is_changed = True
        while is_changed:
            is_changed, tags = False, self._map_tags()
            fixed = set(map(self._find, self._fixed))
            carried = {
                self._find(s) for s in self._parents if s[0] in ("topic", "request", "result")
            }
            for position, slots in sorted(self._uses.items(), key=repr):
                roots = dict.fromkeys(self._find(slot) for slot in sorted(slots, key=repr))
                wide = [
                    r for r in roots if r in tags and (r in carried or position[1] in looked_up)
                ]
                for root in (position, *roots) if wide else ():
                    first, second = self._find(root), self._find(wide[0])
                    if first == second or first in fixed:
                        continue
                    if not (
                        self._contains(first, second, tags) or self._contains(second, first, tags)
                    ):
                        self._unify(first, second)
                        is_changed, tags = True, self._map_tags()

    def iter_users(self) -> Iterator[str]:
        """Yield each service that can use a shared slot that holds a tuple."""
        tags = self._map_tags()
        shared = {
            (SHARED_KINDS[str(slot[0])], str(slot[1]))
            for slot in self._parents
            if slot[0] in SHARED_KINDS and self._find(slot) in tags
        }
        # Another service can have the `lookup`.
        shared.update(
            ("external", str(position[1]))
            for position, slots in self._uses.items()
            if position[0] == "key" and any(self._find(slot) in tags for slot in slots)
        )
        for namespace, name in shared:
            yield from self._state.importers.get(f"{namespace}:{name}", ())
            yield from [get_service_name(name)] if namespace == "operation" else ()

    def compute_layouts(self) -> dict[Slot, Layout]:
        tags = self._map_tags()
        diagnostics = [
            self._describe_error(
                tags[root][0],
                f"this value reaches or meets one that cannot be derived: {reason}",
                "declare that one as a `string`, and compare it only by `==` and `!=`",
            )
            for slot, reason in sorted(self._fixed.items(), key=repr)
            if (root := self._find(slot)) in tags
        ]
        for part in self._parts:
            results = set(map(self._find, part.results))
            diagnostics += (
                self._describe_error(
                    tag,
                    "this value can equal the result of a call, which its service sees as opaque",
                    "derive the value in the caller too, in place of using the result",
                )
                for tag in sorted(part.kinds)
                if self._find(("derived", tag)) in results
            )
        if diagnostics:
            raise InvalidModelError(diagnostics)
        layouts = {root: self._compute_layout(root, tags) for root in tags}
        return {s: layouts[root] for s in self._parents if (root := self._find(s)) in layouts}

    def _compute_layout(self, root: Slot, tags: dict[Slot, list[str]]) -> Layout:
        if (layout := self._layouts.get(root)) is not None or root not in tags:
            return layout or ()
        counts = Counter[str]()
        for tag in tags[root]:
            kinds = list(self._kinds[tag])
            for argument in self._list_arguments(tag):
                if argument == root or self._contains(argument, root, tags):
                    message = "this value can be one of its own arguments, so it has no finite form"
                    hint = (
                        "keep it apart from its arguments: in a field, a column or a table of its "
                        "own, and under another name for each hop"
                    )
                    raise InvalidModelError([self._describe_error(tag, message, hint)])
                kinds += self._compute_layout(argument, tags)
            counts |= Counter(kinds)
            if counts.total() > MAX_DERIVED_PARTS:
                message = (
                    f"this value has more than {MAX_DERIVED_PARTS} parts, nested ones included"
                )
                hint = "derive it from fewer values"
                raise InvalidModelError([self._describe_error(tag, message, hint)])
        self._layouts[root] = layout = tuple(sorted(counts.elements(), reverse=True))
        return layout

    def _describe_error(self, tag: str, message: str, hint: str) -> Diagnostic:
        text = f"`derive({tag.rpartition('(')[0]}, ...)`: {message}"
        return Diagnostic("unsupported-construct", text, hint, self._tags[tag])
