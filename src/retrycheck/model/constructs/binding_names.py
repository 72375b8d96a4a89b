"""Give each definition of a binding its own name, unless one use can see several definitions.

Exclusive branches may bind one name. The analyses follow a name to the step that defines it.
`exists` does not join definitions with different sources, since their members differ.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from functools import partial, reduce
from itertools import combinations

from msgspec.structs import replace

from retrycheck.model.expressions import (
    Binary,
    Binding,
    Exists,
    Expression,
    get_binding_name,
    iter_nodes,
)
from retrycheck.model.intent import OperationCounts
from retrycheck.model.rewriting import map_count_expressions, map_expressions, map_operands
from retrycheck.model.steps import (
    Fail,
    If,
    Let,
    Lock,
    Return,
    Step,
    Transaction,
    get_blocks,
    get_expressions,
    get_step_target,
    iter_count_expressions,
    iter_steps,
    list_bound_names,
    map_steps,
)

# A name, and the index of a step that defines it.
_Definition = tuple[str, int]


def separate_bindings(
    steps: tuple[Step, ...], counts: OperationCounts
) -> tuple[tuple[Step, ...], OperationCounts]:
    """The second group of definitions of `name` becomes `name#2`. All step indexes stay."""
    names = Counter(name for step in iter_steps(steps) for name in list_bound_names(step))
    if len(names) == names.total():
        return steps, counts
    groups = _DefinitionGroups(counts)
    groups.visit_block(steps, frozenset())
    new_names = groups.assign_names(names)

    def rename_uses(index: int | None, value: Expression) -> Expression:
        def rename_operand(operand: Expression) -> Expression:
            seen = sorted({new_names[each] for each in groups.uses.get((operand, index), ())})
            member = "name" if isinstance(operand, Binding) else "binding"
            renamed: list[Expression] = [replace(operand, **{member: name}) for name in seen]
            return reduce(partial(Binary, "or"), renamed or [operand])

        return map_operands(value, rename_operand)

    def rename_step(step: Step) -> Step:
        index = step.index
        step = map_expressions(step, lambda value: rename_uses(index, value))
        if isinstance(step, Let):
            return replace(step, bindings=tuple((new_names[n, index], v) for n, v in step.bindings))
        bound = list_bound_names(step)
        return replace(step, binding=new_names[bound[0], index]) if bound else step

    return map_steps(steps, rename_step), map_count_expressions(counts, rename_uses)


class _DefinitionGroups:
    """`uses` has the definitions that reach a use, by the operand and its step's index."""

    def __init__(self, counts: OperationCounts) -> None:
        self.uses: dict[tuple[Expression, int | None], list[_Definition]] = {}
        self._sources: dict[int, tuple[type, str]] = {}
        self._counts = counts
        self._parents: dict[_Definition, _Definition] = {}

    def visit_block(
        self, steps: tuple[Step, ...], reaching: frozenset[_Definition]
    ) -> frozenset[_Definition]:
        """Return the definitions that reach the end of `steps`."""
        for step in steps:
            own = list(_iter_definitions([step]))
            self._parents.update(zip(own, own, strict=True))
            self._sources[step.index] = type(step), get_step_target(step)
            reaching = reaching.union(own)
            self._join_uses(step, reaching)
            if isinstance(step, Return | Fail):
                reaching = frozenset()
            elif isinstance(step, If | Lock):
                ends = (self.visit_block(block, reaching) for block in get_blocks(step))
                reaching = frozenset[_Definition]().union(*ends)
            elif isinstance(step, Transaction):
                interrupted = reaching.union(_iter_definitions(iter_steps(step.steps)))
                reaching = self.visit_block(step.steps, reaching)
                if step.on_error is not None:
                    reaching |= self.visit_block(step.on_error, interrupted)
            else:
                reaching = reaching.union(
                    *(self.visit_block(b, reaching) for b in get_blocks(step))
                )
        return reaching

    def assign_names(self, used_names: Iterable[str]) -> dict[_Definition, str]:
        taken, numbers = set(used_names), Counter[str]()
        names: dict[_Definition, str] = {}
        for definition in sorted(self._parents):
            if (root := self._find_root(definition)) not in names:
                name = candidate = definition[0]
                numbers[name] += 1
                while numbers[name] > 1 and (candidate := f"{name}#{numbers[name]}") in taken:
                    numbers[name] += 1
                names[root] = candidate
                taken.add(candidate)
            names[definition] = names[root]
        return names

    def _join_uses(self, step: Step, reaching: frozenset[_Definition]) -> None:
        counts = tuple(count for count in self._counts.counts if count.index == step.index)
        keys = (key.values for key in self._counts.effect_keys if key.index == step.index)
        values = (*get_expressions(step), *iter_count_expressions(counts), *sum(keys, ()))
        for operand in set(filter(get_binding_name, iter_nodes(values))):
            seen = [each for each in reaching if each[0] == get_binding_name(operand)]
            self.uses[operand, step.index] = seen
            for first, second in combinations(seen, 2):
                is_same_source = self._sources[first[1]] == self._sources[second[1]]
                if is_same_source or not isinstance(operand, Exists):
                    self._parents[self._find_root(second)] = self._find_root(first)

    def _find_root(self, definition: _Definition) -> _Definition:
        while self._parents[definition] != definition:
            definition = self._parents[definition]
        return definition


def _iter_definitions(steps: Iterable[Step]) -> Iterator[_Definition]:
    return ((name, step.index) for step in steps for name in list_bound_names(step))
