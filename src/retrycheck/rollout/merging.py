"""Merges the steps of two releases of an operation into one list that either release can run.

Equal work stays one step, so that a check sees its repeat. Where the releases differ, a branch on
`IS_NEW` selects a value, a condition or the steps of one release.
"""

import itertools
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.model.expressions import (
    Binary,
    Binding,
    Constant,
    Expired,
    Expression,
    Fresh,
    RowColumn,
    Unary,
    iter_nodes,
)
from retrycheck.model.rewriting import expand_steps, renumber_steps
from retrycheck.model.steps import (
    BLOCK_MEMBERS,
    Call,
    Fail,
    If,
    Insert,
    Let,
    Step,
    Transaction,
    Update,
    Write,
    get_expressions,
    get_step_target,
    iter_steps,
    map_steps,
)
from retrycheck.model.type_channels import switches_type
from retrycheck.rollout.alignment import MergeRules, StepAligner, get_block, orient_branch
from retrycheck.rollout.operations import (
    BASE_SUFFIX,
    Steps,
    collect_defined_bindings,
    get_binding,
    list_defined_bindings,
    map_step_operands,
    rename_bindings,
)

IS_NEW = Binding("is_new_release")
NULL = Constant(None)
# Starts the `as` that a write gets if it has none.
WRITE_PREFIX = "is_written_by_step_"

_CHOICE_PREFIX = "value_by_release_"
_OLD_INDEX_OFFSET = 1_000_000
_TRUE = Constant(True)
_HANDLERS = ("on_error", "on_timeout", "on_busy")
# A merged step takes these members from the edit. They change no effect of a step.
_MARKS = ("bookkeeping", "required", "compensates", "reconciles", "abandoned", "rejected", "reason")
_MERGED_MEMBERS = frozenset(
    ("index", "binding", "key", "values", "assignments", "where", "condition", "retry", "iteration")
).union(_MARKS, BLOCK_MEMBERS)

_Values = dict[str, Expression]
# The binding that holds the value of either release, by the two expressions.
_Choices = dict[tuple[Expression, Expression], Binding]


class Origin(NamedTuple):
    """The indexes in the base and in the edit of the steps that a merged step stands for."""

    old_index: int | None
    new_index: int | None


class MergedSteps(NamedTuple):
    """`origins` is by index. `old_bindings` has the name in the base of each renamed binding.

    `old_steps` and `new_steps` are those that only one release has. `has_edited_step` is set if
    the releases also differ in a step that both have.
    """

    steps: Steps
    origins: tuple[Origin, ...]
    old_bindings: dict[str, str]
    old_steps: Steps
    new_steps: Steps
    has_edited_step: bool


def merge_steps(
    old: Steps, new: Steps, rules: MergeRules, guard: tuple[Expression, Expression] | None = None
) -> MergedSteps:
    """With `guard`, an attempt fails unless the condition of its release holds."""
    return _StepMerger(rules).merge_operation(old, new, guard)


def is_choice(expression: Expression) -> bool:
    """Tell whether `expression` stands for another value in each release."""
    return isinstance(expression, Binding) and expression.name.startswith(_CHOICE_PREFIX)


class _StepMerger:
    def __init__(self, rules: MergeRules) -> None:
        self._rules = rules
        self._aligner = StepAligner(rules)
        self._added_indexes = itertools.count(-1, -1)
        self._origins: dict[int, Origin] = {}
        # The index of the merged step, for each step of the base that is part of one.
        self._merged_indexes: dict[int, int] = {}
        self._old_steps: list[Step] = []
        self._new_steps: list[Step] = []
        self._has_edited_step = False
        self._shared_names: set[str] = set()

    def merge_operation(
        self, old: Steps, new: Steps, guard: tuple[Expression, Expression] | None
    ) -> MergedSteps:
        old, new = _prepare_steps(old, _OLD_INDEX_OFFSET), _prepare_steps(new, 0)
        self._origins |= {
            s.index: Origin(s.index - _OLD_INDEX_OFFSET, None) for s in iter_steps(old)
        }
        self._origins |= {s.index: Origin(None, s.index) for s in iter_steps(new)}
        names = self._aligner.pair_bindings(old, new)
        old = rename_bindings(old, names)
        self._shared_names = collect_defined_bindings(old) & collect_defined_bindings(new)
        steps = self._merge_lists(old, new, {}, is_in_transaction=False)
        if guard is not None:
            failure = Fail(next(self._added_indexes), "this release does not take the input")
            condition = Unary("not", self._choose_condition(*guard))
            steps = (If(next(self._added_indexes), condition, (failure,)), *steps)
        then_steps, else_steps = (
            (Let(next(self._added_indexes), ((IS_NEW.name, Constant(value)),)),)
            for value in (True, False)
        )
        # `expired()` is free in each attempt, and true once faults have stopped.
        selector = If(next(self._added_indexes), Expired(), then_steps, else_steps)
        steps, indexes = renumber_steps(self._finish_steps((selector, *steps)))
        return MergedSteps(
            steps,
            tuple(self._origins.get(index, Origin(None, None)) for index in indexes),
            {name: old_name for old_name, name in names.items()},
            tuple(self._old_steps),
            tuple(self._new_steps),
            self._has_edited_step,
        )

    def _finish_steps(self, steps: Steps) -> Steps:
        """A compensation also undoes the step that the other release has in place of its own."""
        sites, by_index = itertools.count(), {step.index: step for step in iter_steps(steps)}

        def iter_counterparts(index: int) -> Iterator[int]:
            yield (index := self._merged_indexes.get(index, index))
            for other in by_index.values() if index not in self._merged_indexes.values() else ():
                is_of_other_release = (other.index < _OLD_INDEX_OFFSET) != (
                    index < _OLD_INDEX_OFFSET
                )
                if is_of_other_release and _describe_work(other) == _describe_work(by_index[index]):
                    yield other.index

        def finish_step(step: Step) -> Step:
            step = map_step_operands(step, lambda x: Fresh(next(sites)) if type(x) is Fresh else x)
            indexes = {j for i in getattr(step, "compensates", ()) for j in iter_counterparts(i)}
            return replace(step, compensates=tuple(sorted(indexes))) if indexes else step

        return map_steps(steps, finish_step)

    def _merge_lists(
        self, old: Steps, new: Steps, choices: _Choices, is_in_transaction: bool
    ) -> Steps:
        merged: list[Step] = []
        old_start = new_start = 0
        for old_end, new_end in (*self._aligner.align_steps(old, new), (len(old), len(new))):
            old_part, new_part = old[old_start:old_end], new[new_start:new_end]
            self._old_steps += old_part
            self._new_steps += new_part
            if all(map(self._can_share_binding, old_part + new_part)):
                merged += old_part + new_part
            else:
                merged += self._branch_on_release(old_part, new_part)
            if old_end < len(old):
                pair = orient_branch(old[old_end], new[new_end]), new[new_end]
                merged += self._merge_pair(*pair, choices, is_in_transaction)
            old_start, new_start = old_end + 1, new_end + 1
        return tuple(merged)

    def _can_share_binding(self, step: Step) -> bool:
        """Tell whether both releases may run `step`, so that no analysis takes it for `null`."""
        if not isinstance(step, Let) or not self._shared_names.isdisjoint(
            list_defined_bindings(step)
        ):
            return False
        operators = (getattr(node, "operator", "") for node in iter_nodes(get_expressions(step)))
        return {"+", "-"}.isdisjoint(operators)

    def _branch_on_release(self, old: Steps, new: Steps) -> Steps:
        """No step of one release is `required`, since the other never promised it."""
        if not (old or new):
            return ()
        old, new = (map_steps(steps, _remove_required) for steps in (old, new))
        return (If(next(self._added_indexes), IS_NEW, new, old),)

    def _merge_pair(
        self, old: Step, new: Step, choices: _Choices, is_in_transaction: bool
    ) -> Steps:
        origin = self._origins[new.index] = Origin(old.index - _OLD_INDEX_OFFSET, new.index)
        self._origins[old.index] = origin
        is_rerouted = (type(old), get_step_target(old)) != (type(new), get_step_target(new))
        if is_rerouted or (switches_type(old, new) and self._rules.is_same_route(old, new)):
            # The two lead to the same work, so the edit's stands for both.
            if not (isinstance(old, Call) and isinstance(new, Call)):
                self._merged_indexes[old.index] = new.index
                return (_remove_required(new),)
            old = replace(old, target=new.target, key=new.key, values=new.values)
        if ignored := self._rules.list_ignored_values(old, new):
            values = _get_values(new, "values")
            kept = {n: v for n, v in _get_values(old, "values").items() if n not in ignored}
            old = replace(old, values=kept | {n: values[n] for n in ignored if n in values})
        if isinstance(old, Update | Insert) and isinstance(new, Update | Insert):
            parts = self._split_further_columns(old, new, choices, is_in_transaction)
            if parts is not None:
                return parts
        if not _can_merge(old, new):
            self._has_edited_step = True
            return self._branch_on_release((old,), (new,))
        self._merged_indexes[old.index] = new.index
        prelude: list[Step] = []
        members = dict(self._iter_merged_members(old, new, prelude, choices))
        for name in BLOCK_MEMBERS:
            if getattr(new, name, None) is not None:
                blocks = get_block(old, name), get_block(new, name)
                is_inner = is_in_transaction or (isinstance(new, Transaction) and name == "steps")
                members[name] = self._merge_lists(*blocks, dict(choices), is_inner)
        return (*prelude, replace(new, **members))

    def _iter_merged_members(
        self, old: Step, new: Step, prelude: list[Step], choices: _Choices
    ) -> Iterator[tuple[str, object]]:
        def choose_value(old_value: Expression, value: Expression) -> Expression:
            return self._choose_value(old_value, value, prelude, choices)

        if binding := get_binding(new) or get_binding(old):
            yield "binding", binding
        if key := getattr(new, "key", ()):
            yield "key", tuple(map(choose_value, getattr(old, "key", ()), key))
        for member in ("values", "assignments"):
            old_values, values = _get_values(old, member), _get_values(new, member)
            if names := sorted({*old_values, *values}):
                pairs = ((n, old_values.get(n, NULL), values.get(n, NULL)) for n in names)
                yield member, {name: choose_value(a, b) for name, a, b in pairs}
        for member in ("where", "condition"):
            old_test, test = getattr(old, member, None), getattr(new, member, None)
            if old_test != test:
                yield member, self._choose_condition(old_test or _TRUE, test or _TRUE)
        if isinstance(old, Call) and old.retry:
            yield "retry", True
        if getattr(new, "required", False) and not getattr(old, "required", False):
            yield "required", False
        if compensated := getattr(old, "compensates", ()):
            yield "compensates", (*compensated, *getattr(new, "compensates", ()))

    def _choose_condition(self, old: Expression, new: Expression) -> Expression:
        self._has_edited_step = True
        return Binary("or", Binary("and", IS_NEW, new), Binary("and", Unary("not", IS_NEW), old))

    def _choose_value(
        self, old: Expression, new: Expression, prelude: list[Step], choices: _Choices
    ) -> Expression:
        """Steps with the same two expressions share a binding, so that `mixed-values` applies."""
        if old == new:
            return new
        self._has_edited_step = True
        if (old, new) not in choices or Fresh(0) in iter_nodes((old, new)):
            indexes = next(self._added_indexes), next(self._added_indexes)
            binding = choices[old, new] = Binding(f"{_CHOICE_PREFIX}{-indexes[0]}")
            old_let, new_let = (
                Let(index, ((binding.name, value),))
                for index, value in zip(indexes, (old, new), strict=True)
            )
            prelude += self._branch_on_release((old_let,), (new_let,))
        return choices[old, new]

    def _split_further_columns(
        self, old: Update | Insert, new: Update | Insert, choices: _Choices, is_in_transaction: bool
    ) -> Steps | None:
        """Return the common write, and in its transaction an update of the columns of one release.

        That update is `bookkeeping`: a retry that only fills a further column repeats no work.
        """
        sets = _list_assignments(old), _list_assignments(new)
        common = sets[0].keys() & sets[1].keys()
        further = [{n: v for n, v in item.items() if n not in common} for item in sets]
        operands = set(iter_nodes(value for item in further for value in item.values()))
        names = [name for item in further for name in item]
        if (
            not (common and names)
            or any((new.table, name) in self._rules.assigned_columns for name in names)
            or any(RowColumn(name) in operands for name in common)
            or Fresh(0) in iter_nodes(new.key)
            or (isinstance(new, Insert) and any(type(item) is RowColumn for item in operands))
        ):
            return None
        binding = get_binding(new) or get_binding(old) or f"{WRITE_PREFIX}{new.index}"
        old_part, new_part = (
            replace(step, assignments={n: item[n] for n in sorted(common)}, binding=binding)
            for step, item in zip((old, new), sets, strict=True)
        )
        if old.key != new.key or new.on_error is not None or not _can_merge(old_part, new_part):
            return None
        self._has_edited_step = True
        steps = self._merge_pair(old_part, new_part, choices, is_in_transaction=True)
        updates: list[Steps] = []
        for assignments in further:
            self._origins[index := next(self._added_indexes)] = self._origins[new.index]
            update = Update(index, new.table, new.key, assignments, bookkeeping=True)
            updates.append((update,) if assignments else ())
        branch = self._branch_on_release(*updates)
        steps = (*steps, If(next(self._added_indexes), Binding(binding), branch))
        if is_in_transaction:
            return steps
        self._origins[index := next(self._added_indexes)] = self._origins[new.index]
        return (Transaction(index, steps),)


def _prepare_steps(steps: Steps, offset: int) -> Steps:
    """Add `offset` to each index, give each `fresh()` one site, and drop each empty `let`."""

    def prepare_step(step: Step) -> Steps:
        if isinstance(step, Let) and not step.bindings:
            return ()
        step = map_step_operands(step, lambda x: Fresh(0) if type(x) is Fresh else x)
        if compensated := getattr(step, "compensates", ()):
            step = replace(step, compensates=tuple(index + offset for index in compensated))
        if isinstance(step, If) and step.iteration is not None:
            step = replace(
                step, iteration=replace(step.iteration, loop=step.iteration.loop + offset)
            )
        return (replace(step, index=step.index + offset),)

    return expand_steps(steps, prepare_step)


def _describe_work(step: Step) -> object:
    return type(step), get_step_target(step), (get_binding(step) or "").removesuffix(BASE_SUFFIX)


def _remove_required(step: Step) -> Step:
    return replace(step, required=False) if getattr(step, "required", False) else step


def _get_values(step: Step, member: str) -> _Values:
    return getattr(step, member, None) or {}


def _list_assignments(step: Update | Insert) -> Mapping[str, Expression]:
    if isinstance(step, Insert) and step.assignments is None:
        return step.values if step.on_conflict == "update" else {}
    return step.assignments or {}


def _can_merge(old: Step, new: Step) -> bool:
    names = (name for name in new.__struct_fields__ if name not in _MERGED_MEMBERS)
    if any(getattr(old, name) != getattr(new, name) for name in names):
        return False
    if any((getattr(old, n, None) is None) != (getattr(new, n, None) is None) for n in _HANDLERS):
        return False
    if len(getattr(old, "key", ())) != len(getattr(new, "key", ())):
        return False
    if len({get_binding(old), get_binding(new)} - {None}) > 1:
        return False
    if isinstance(old, If) and isinstance(new, If) and (old.iteration or new.iteration):
        return old.condition == new.condition and bool(old.iteration and new.iteration)
    if not isinstance(old, Write) or not isinstance(new, Update | Insert):
        return True
    assert isinstance(old, Update | Insert)
    old_set, new_set = _list_assignments(old), _list_assignments(new)
    if old_set.keys() != new_set.keys() or (old.assignments is None) != (new.assignments is None):
        return False
    old_values, values = _get_values(old, "values"), _get_values(new, "values")
    pairs = [(old_set[name], new_set[name]) for name in new_set]
    pairs += [(old_values[name], values[name]) for name in values if name in old_values]
    return all(a == b or _can_choose(a, b) for a, b in pairs)


def _can_choose(old: Expression, new: Expression) -> bool:
    """A `let` cannot read `row`, and would hide a stored literal from the analysis of statuses."""
    if any(isinstance(operand, RowColumn) for operand in iter_nodes((old, new))):
        return False
    return NULL in (old, new) or not (isinstance(old, Constant) or isinstance(new, Constant))
