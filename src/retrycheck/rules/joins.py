"""The paths of a wide operation, whose number stays small because branches are joined.

After the two branches of an `if`, one point stands for both. It has the conditions of either as
implications, a `JoinedBinding` for each binding that differs, and the events of both as optional
ones. So it says less than either path, and nothing that is false on one of them. Whether an `if`
is joined therefore decides only what the rules can prove.

The analysis joins each `if` whose branches have no lock, transaction, `required` step or
`expired()`. An `if` that tests a transaction's guard stays apart, as does each branch that ends the
attempt or meets a call fault.
"""

from dataclasses import replace
from functools import reduce

from retrycheck.model.expressions import Expired, iter_nodes
from retrycheck.model.steps import (
    If,
    Lock,
    Step,
    Transaction,
    Update,
    get_blocks,
    get_expressions,
)
from retrycheck.rules.events import Event, JoinedBinding, Paths, Point, Send, Statement
from retrycheck.rules.paths import PathExecutor, PathLimits
from retrycheck.rules.terms import (
    TRUE,
    Apply,
    Column,
    Conditions,
    Expiry,
    Matched,
    Not,
    PathTerm,
    decide_atom,
    list_leaves,
    split_condition,
)


class JoiningExecutor(PathExecutor):
    limits = PathLimits(3000, 600, 2000, 4000)

    def execute_operation(self) -> Paths:
        self._joinable_indexes: set[int] = set()
        _find_joinable_branches(self._paths.operation.steps, self._joinable_indexes)
        return super().execute_operation()

    def _branch(self, condition: PathTerm, point: Point) -> tuple[list[Point], list[Point]]:
        """An `and` or an `or` stays one atom, unless a fault of the baseline depends on a part."""
        if any(isinstance(leaf, Expiry) for leaf in list_leaves(condition)):
            return super()._branch(condition, point)
        sides = [_assume_condition(point, condition, value) for value in (True, False)]
        if all(sides):
            self._record_comparison(condition, TRUE)
        first, second = ([] if side is None else [side] for side in sides)
        return first, second

    def _execute_if(self, step: If, point: Point) -> list[Point]:
        if step.index not in self._joinable_indexes:
            return super()._execute_if(step, point)
        condition = self._evaluate(step.condition, point)
        sides = [_assume_condition(point, condition, value) for value in (True, False)]
        if not all(sides) or self._is_guard(condition, point):
            return super()._execute_if(step, point)
        self._record_comparison(condition, TRUE)
        first, first_points = self._execute_side(step, condition, True, point, point.trail)
        trail = point.trail if first is None else first.trail
        second, second_points = self._execute_side(step, condition, False, point, trail)
        if first is None or second is None:
            return [*filter(None, (first, second)), *first_points, *second_points]
        self._paths.joined_conditions[condition] = None
        return [_join_points(point, condition, first, second), *first_points, *second_points]

    def _execute_side(
        self, step: If, condition: PathTerm, value: bool, point: Point, trail: tuple[Event, ...]
    ) -> tuple[Point | None, list[Point]]:
        """Return the point after one branch that met no call fault in it, and the other points."""
        conditions = split_condition(condition, value)
        start = point.add_conditions(*conditions)
        start.trail, start.guard = trail, point.guard + conditions
        start.guard_index = point.guard_index if point.guard else step.index
        start.branches += ((step.index, value),)
        ends = self._execute_block(step.then_steps if value else step.else_steps, [start])
        ends = [replace(end, guard=point.guard) for end in ends]
        if ends and not any(isinstance(e, Send) and e.fault for e in ends[0].trail[len(trail) :]):
            return ends[0], ends[1:]
        return None, ends

    def _is_guard(self, condition: PathTerm, point: Point) -> bool:
        """Return whether the rules are likely to need the branches of `condition` apart.

        That is so if it tests the latest statements of a transaction that has no certain write yet,
        or the match of a write outside a transaction.
        """
        leaves = list_leaves(condition)
        if point.guard or point.transaction is None:
            return not point.guard and any(isinstance(leaf, Matched) for leaf in leaves)
        sites = {leaf.site for leaf in leaves if isinstance(leaf, Column | Matched)}
        events = [each for each in point.trail if each.unit == point.transaction.index]
        if any(_is_certain_write(each, point.conditions) for each in events):
            return False
        for event in reversed(events):
            if event.index in sites:
                return True
            if isinstance(event, Statement) and event.is_write:
                break
            if isinstance(event, Send) and event.is_deferred:
                break
        return False


def _assume_condition(point: Point, condition: PathTerm, value: bool) -> Point | None:
    """Return `point` on which `condition` has `value`, or `None` if that is impossible."""
    # A false `and` is one atom, which says nothing about either of its parts.
    if decide_atom(condition, point.conditions) == (not value):
        return None
    for atom, is_true in split_condition(condition, value):
        known = decide_atom(atom, point.conditions)
        if known is None:
            point = point.add_condition(atom, is_true)
        elif known != is_true:
            return None
    return point


def _is_certain_write(event: Event, conditions: Conditions) -> bool:
    if not isinstance(event, Statement) or event.before.guard:
        return False
    is_unconditional = isinstance(event.step, Update) and event.where is None
    return is_unconditional or conditions.get(Matched(event.index), False)


def _join_points(start: Point, condition: PathTerm, first: Point, second: Point) -> Point:
    """The trail of `second` begins with that of `first`."""
    point = start.copy()
    point.trail = second.trail
    point.branches = first.branches + second.branches[len(start.branches) :]
    point.conditions = dict(start.conditions)
    for side, value in ((first, True), (second, False)):
        premises = split_condition(condition, value)
        for atom, is_true in side.conditions.items():
            if atom not in start.conditions and (atom, is_true) not in premises:
                terms = (a if v else Not(a) for a, v in (*premises, (atom, not is_true)))
                point.conditions[reduce(lambda a, b: Apply("and", a, b), terms)] = False
    if first.bindings is not second.bindings:
        point.bindings = dict(start.bindings)
        for name in first.bindings.keys() | second.bindings.keys():
            values = first.bindings.get(name), second.bindings.get(name)
            if values[0] is not values[1]:
                point.bindings[name] = JoinedBinding(condition, *values)
    return point


def _find_joinable_branches(steps: tuple[Step, ...], indexes: set[int]) -> bool:
    """Add the `if` steps whose events can all be optional. Return whether those of `steps` can."""
    are_optional = True
    for step in steps:
        blocks = [_find_joinable_branches(block, indexes) for block in get_blocks(step)]
        is_optional = all(blocks) and not (
            isinstance(step, Lock | Transaction)
            or getattr(step, "required", False)
            or any(isinstance(node, Expired) for node in iter_nodes(get_expressions(step)))
        )
        if is_optional and isinstance(step, If):
            indexes.add(step.index)
        are_optional &= is_optional
    return are_optional
