"""What one service says of the slots that a derived value can reach or meet."""

import itertools
from dataclasses import dataclass, field
from typing import NamedTuple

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
from retrycheck.model.expressions import Binary, Expression, InputField, iter_nodes
from retrycheck.model.intent import NO_COUNTS, Intent
from retrycheck.model.steps import Call, Lookup, get_expressions, iter_steps
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.schema.locations import Location
from retrycheck.schema.values import compute_digest

# The kinds of slot whose value can come from another service, or from outside the model.
CARRYING_KINDS = ("topic", "request", "result")
# The kinds of slot that the constraints of another service can name too.
_GLOBAL_KINDS = {*SHARED_KINDS, "derived", "argument"}


class SlotClasses:
    """A union-find structure. `parents` has each slot that was unified, if only with itself."""

    def __init__(self) -> None:
        self.parents: dict[Slot, Slot] = {}

    def find_root(self, slot: Slot) -> Slot:
        parents = self.parents
        while (parent := parents.get(slot, slot)) != slot:
            parents[slot] = parents[parent]
            slot = parents[slot]
        return slot

    def unify_slots(self, first: Slot, second: Slot) -> None:
        """The root of `second` stays one."""
        roots = self.find_root(first), self.find_root(second)
        self.parents[roots[0]] = self.parents[roots[1]] = roots[1]


@dataclass
class Constraints:
    """What one service says of slots. `fixed` has those that cannot hold a tuple, with the reason.

    `optional_pairs` has a slot of an external first. `tags` has the location of each `derive`.
    `initial_columns` can hold a value from outside the model.
    """

    pairs: set[tuple[Slot, Slot]] = field(default_factory=set)
    optional_pairs: set[tuple[Slot, Slot]] = field(default_factory=set)
    fixed: dict[Slot, str] = field(default_factory=dict)
    tags: dict[str, Location] = field(default_factory=dict)
    kinds: dict[str, list[str]] = field(default_factory=dict)
    results: set[Slot] = field(default_factory=set)
    looked_up: set[str] = field(default_factory=set)
    initial_columns: set[Slot] = field(default_factory=set)


class _Collector(SlotVisitor):
    def __init__(self, compiled: CompiledService, intent: Intent) -> None:
        super().__init__(compiled.service, intent)
        self.constraints = Constraints()
        for name, table in self.service.tables.items():
            self.convert_table(name, table)
            columns = () if table.initial == "absent" else (*table.key, *table.columns)
            self.constraints.initial_columns.update((*self.get_row_slot(name), c) for c in columns)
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
                constraints.fixed[*owner, name] = describe_fixed_field(name, str(owner[1]))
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


def describe_fixed_field(name: str, owner: str) -> str:
    return f"the field `{name}` of `{owner}` is not a plain `string`"


class Interface(NamedTuple):
    """`constraints` without the slots that only their service names. Most edits keep its `digest`.

    `classes` has the other slots that are unified, and `fixed` those that cannot hold a tuple.
    `initial` stands for those `initial_columns` that meet no slot of `CARRYING_KINDS`.
    `local_slots` maps each omitted slot to one of its class, if that has any.
    """

    constraints: Constraints
    classes: list[list[Slot]]
    fixed: set[Slot]
    initial: set[Slot]
    local_slots: dict[Slot, Slot]
    digest: bytes


@memoize_by_identity(16384, lambda compiled, intent: (compiled,))
def describe_interface(compiled: CompiledService, intent: Intent) -> Interface:
    """The `cache_key` of a service covers the part of `intent` that it refers to."""
    return _build_interface(_Collector(compiled, intent).constraints)


def merge_interfaces(first: Interface, second: Interface) -> Interface:
    """Return the interface of a service whose two versions must agree on each layout."""
    pairs = zip(vars(first.constraints).values(), vars(second.constraints).values(), strict=True)
    return _build_interface(Constraints(*(one | other for one, other in pairs)))


def _build_interface(constraints: Constraints) -> Interface:
    classes = SlotClasses()
    for pair in constraints.pairs:
        classes.unify_slots(*pair)
    used = {slot for _, slot in constraints.optional_pairs}
    kept = {s for s in (*classes.parents, *constraints.fixed) if s[0] in _GLOBAL_KINDS or s in used}
    groups: dict[Slot, list[Slot]] = {}
    for slot in sorted(kept & classes.parents.keys(), key=repr):
        groups.setdefault(classes.find_root(slot), []).append(slot)
    local_slots = {
        slot: groups[root][0]
        for slot in classes.parents.keys() - kept
        if (root := classes.find_root(slot)) in groups
    }
    fixed, initial = (
        {local_slots.get(s, s) for s in slots if s in kept or s in local_slots}
        for slots in (constraints.fixed, constraints.initial_columns)
    )
    carried = {classes.find_root(slot) for slot in classes.parents if slot[0] in CARRYING_KINDS}
    initial = {slot for slot in initial if classes.find_root(slot) not in carried}
    sets = (fixed, initial, constraints.optional_pairs, constraints.results, constraints.looked_up)
    members = (list(groups.values()), constraints.kinds, [sorted(map(repr, each)) for each in sets])
    return Interface(constraints, members[0], fixed, initial, local_slots, compute_digest(members))
