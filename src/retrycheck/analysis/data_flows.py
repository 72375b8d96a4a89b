"""What the steps of one operation use of the rows and results that earlier steps bound."""

import functools
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator
from itertools import chain
from typing import Any, NamedTuple, TypeVar, TypeVarTuple

from retrycheck.analysis.footprints import can_reach_end, get_key
from retrycheck.analysis.partial_bindings import collect_partial_bindings
from retrycheck.analysis.step_dependencies import StepDependencies
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expression,
    Fresh,
    InputField,
    iter_nodes,
    iter_subexpressions,
)
from retrycheck.model.steps import (
    Call,
    Fail,
    If,
    Insert,
    Let,
    Lookup,
    PrefixRead,
    Publish,
    Return,
    Step,
    TableStatement,
    Transaction,
    Write,
    get_expressions,
    iter_steps,
)
from retrycheck.schema.identity_memo import memoize_by_identity

# The member of a use that reads only whether a row exists.
EXISTENCE = ""

_Work = Write | Publish | Call
_T = TypeVar("_T")
_Arguments = TypeVarTuple("_Arguments")


class Use(NamedTuple):
    """A `member` of what the step with `index` binds."""

    step_index: int
    member: str


def is_marked_as_work(step: Step) -> bool:
    return isinstance(step, _Work) and not step.bookkeeping


@memoize_by_identity(256)
def collect_members(steps: tuple[Step, ...]) -> dict[str | None, dict[str, BindingMember]]:
    """Return, by binding, the members that some expression of `steps` reads."""
    members: dict[str | None, dict[str, BindingMember]] = {}
    for node in iter_nodes(
        expression for step in iter_steps(steps) for expression in get_expressions(step)
    ):
        if isinstance(node, BindingMember):
            members.setdefault(node.binding, {})[node.member] = node
    return members


class DataFlow:
    """`steps` is in index order."""

    def __init__(self, operation: Operation) -> None:
        self.top_steps = operation.steps
        self.steps = tuple(iter_steps(operation.steps))
        analysis = StepDependencies(operation.steps, is_marked_as_work)
        self._dependencies, self._transactions = analysis.work_dependencies, analysis.transactions
        self._values: dict[str, list[Expression]] = defaultdict(list)
        self._definitions: dict[str, list[int]] = defaultdict(list)
        self._uses: dict[Expression, tuple[Use, ...]] = {}
        self._sources: dict[Expression, tuple[frozenset[str], bool]] = {}
        self._dependency_lists: dict[int, list[Step]] = {}
        # By step index, a bit for each later step that no path has with it.
        self._exclusions: dict[int, int] = {}
        self._nodes: dict[Expression, tuple[Expression, ...]] = {}
        self._fields: dict[Expression, frozenset[str]] = {}
        self.step_memo: dict[Hashable, Any] = {}
        # The memos of `reachability.py`.
        self.reached_steps: dict[Hashable, tuple[int, ...]] = {}
        self.branch_values: dict[int, bool | None] = {}
        for step in self.steps:
            for name, value in step.bindings if isinstance(step, Let) else ():
                self._values[name].append(value)
            if binding := getattr(step, "binding", None):
                self._definitions[binding].append(step.index)

    def list_dependencies(self, step: Step) -> list[Step]:
        if (steps := self._dependency_lists.get(step.index)) is None:
            steps = [self.steps[index] for index in sorted(self._dependencies[step.index])]
            self._dependency_lists[step.index] = steps
        return steps.copy()

    @functools.cached_property
    def branch_expressions(self) -> dict[int, frozenset[Expression]]:
        """By the index of each `if`, all expressions whose values can decide it."""
        branches = (step for step in self.steps if isinstance(step, If))
        return {step.index: frozenset(self.iter_nodes([step.condition])) for step in branches}

    @functools.cached_property
    def tested_expressions(self) -> frozenset[Expression]:
        return frozenset[Expression]().union(*self.branch_expressions.values())

    def list_work_dependencies(self, step: Step) -> list[Step]:
        return list(filter(is_marked_as_work, self.list_dependencies(step)))

    def depends_on(self, step: Step, other: Step) -> bool:
        return other.index in self._dependencies[step.index]

    def is_guarded(self, step: Step) -> bool:
        """Tell whether `step` depends on a table statement, or commits with a plain insert."""
        is_tested = any(isinstance(each, TableStatement) for each in self.list_dependencies(step))
        return is_tested or self._commits_with_insert(step)

    def is_claimed(self, step: Step) -> bool:
        """Like `is_guarded`, for a table that the operation writes, as only that stops a repeat."""
        written = {each.table for each in self.steps if isinstance(each, Write)}
        tables = {s.table for s in self.list_dependencies(step) if isinstance(s, TableStatement)}
        return not written.isdisjoint(tables) or self._commits_with_insert(step)

    def _commits_with_insert(self, step: Step) -> bool:
        transaction = self._transactions.get(step.index)
        return any(
            isinstance(each, Insert) and each.on_conflict == "fail"
            for each in iter_steps(transaction.steps if transaction else ())
        )

    def uses_result(self, step: Step, call: Call) -> bool:
        """Tell whether the result of `call` decides `step`. A `fail` on it only delays the step."""
        branches = (each for each in self.list_dependencies(step) if isinstance(each, If))
        conditions = [
            branch.condition
            for branch in branches
            if any(each is step or isinstance(each, Return) for each in iter_steps((branch,)))
            if all(
                can_reach_end(block) or any(isinstance(each, Return) for each in iter_steps(block))
                for block in (branch.then_steps, branch.else_steps)
            )
        ]
        uses = self.collect_uses((*get_expressions(step), *conditions))
        return any(use.step_index == call.index for use in uses)

    def get_transaction(self, step: Step) -> Transaction | None:
        return self._transactions.get(step.index)

    def share_transaction(self, step: Step, other: Step) -> bool:
        return self._transactions.get(step.index, step) is self._transactions.get(other.index)

    def can_both_run(self, step: Step, other: Step) -> bool:
        """Tell whether one path can have both steps, whatever the conditions are."""
        first, second = sorted((step.index, other.index))
        if (excluded := self._exclusions.get(first)) is None:
            excluded = 0
            for indexes, else_indexes, is_final in self._branches:
                if first in indexes:
                    own = sum(1 << index for index in indexes)
                    excluded |= ~own & (-1 if is_final else sum(1 << i for i in else_indexes))
            self._exclusions[first] = excluded
        return not excluded >> second & 1

    @functools.cached_property
    def _branches(self) -> list[tuple[set[int], set[int], bool]]:
        """The steps of each block of an `if`, those of its `else`, and whether it always exits."""
        return [
            (
                {step.index for step in iter_steps(block)},
                {step.index for step in iter_steps(branch.else_steps)},
                not can_reach_end(block),
            )
            for branch in self.steps
            if isinstance(branch, If)
            for block in (branch.then_steps, branch.else_steps)
            if block
        ]

    def list_conditions(self, step: Step) -> list[Expression]:
        """Return the condition of each `if` on which `step` depends."""
        return [
            dependency.condition
            for dependency in self.list_dependencies(step)
            if isinstance(dependency, If)
        ]

    def iter_nodes(self, expressions: Iterable[Expression]) -> Iterator[Expression]:
        """Yield each subexpression of `expressions`, and of the `let` bindings that they use."""
        return chain.from_iterable(map(self._get_nodes, reversed(list(expressions))))

    def _get_nodes(self, expression: Expression) -> tuple[Expression, ...]:
        # A key would confuse `1` and `true`.
        if type(expression) is Constant:
            return (expression,)
        if (nodes := self._nodes.get(expression)) is None:
            nodes = self._nodes[expression] = tuple(self._expand_bindings(expression))
        return nodes

    def _expand_bindings(self, expression: Expression) -> Iterator[Expression]:
        pending, followed = [expression], set()
        while pending:
            for node in iter_subexpressions(pending.pop()):
                yield node
                if isinstance(node, Binding) and node.name not in followed:
                    followed.add(node.name)
                    pending += self._values.get(node.name, ())

    def collect_uses(self, expressions: Iterable[Expression]) -> set[Use]:
        return set[Use]().union(*map(self._get_uses, expressions))

    def _get_uses(self, expression: Expression) -> tuple[Use, ...]:
        if (uses := self._uses.get(expression)) is None:
            uses = self._uses[expression] = tuple(
                Use(index, node.member if isinstance(node, BindingMember) else EXISTENCE)
                for node in self.iter_nodes([expression])
                if isinstance(node, BindingMember | Exists)
                for index in self._definitions[node.binding]
            )
        return uses

    def collect_fields(self, expressions: Iterable[Expression]) -> set[str]:
        return set[str]().union(*map(self._get_fields, expressions))

    def can_name_one_entity(self, key: Iterable[Expression], other: Iterable[Expression]) -> bool:
        """Tell whether the keys have equal fields, apart from further ones in one, as a tenant."""
        fewer, more = sorted(map(self.collect_fields, (key, other)), key=len)
        return fewer <= more and bool(fewer) == bool(more)

    def _get_fields(self, expression: Expression) -> frozenset[str]:
        if (fields := self._fields.get(expression)) is None:
            nodes = self._get_nodes(expression)
            fields = frozenset(node.name for node in nodes if type(node) is InputField)
            self._fields[expression] = fields
        return fields

    def get_sources(self, expression: Expression) -> tuple[frozenset[str], bool]:
        """Return the input fields that determine `expression`, and whether a `fresh()` does.

        They include those in the key, or else the values, of each step whose result it uses.
        """
        if expression not in self._sources:
            nodes = set(self.iter_nodes([expression]))
            for use in self.collect_uses([expression]):
                step = self.steps[use.step_index]
                nodes.update(self.iter_nodes(get_key(step) or get_expressions(step)))
            fields = frozenset(node.name for node in nodes if isinstance(node, InputField))
            self._sources[expression] = fields, any(isinstance(node, Fresh) for node in nodes)
        return self._sources[expression]

    def list_values(self, name: str) -> list[Expression]:
        """Return each value that a `let` gives `name`."""
        return list(self._values.get(name, ()))

    def resolve_binding(self, expression: Expression) -> Expression:
        """Follow `expression` through each binding that only one `let` defines."""
        if type(expression) is not Binding:
            return expression
        followed = set()
        while isinstance(expression, Binding) and expression.name not in followed:
            followed.add(expression.name)
            if len(values := self._values[expression.name]) == 1:
                expression = values[0]
        return expression

    def resolve_operand(self, operand: Expression) -> Expression:
        """Like `resolve_binding`, but for a condition: it keeps a binding that can be unset."""
        resolved = self.resolve_binding(operand)
        if resolved is operand or not isinstance(operand, Binding):
            return operand
        return operand if operand.name in self._partial_bindings else resolved

    @functools.cached_property
    def _partial_bindings(self) -> frozenset[str]:
        return collect_partial_bindings(self.top_steps)

    def resolve_value(self, expression: Expression) -> Constant | InputField | None:
        """Return the literal or the input field that `expression` is on every path, if any."""
        expression = self.resolve_binding(expression)
        return expression if isinstance(expression, Constant | InputField) else None

    def find_definition(self, binding: str) -> Step | None:
        """Return the step whose `as` is `binding`, unless several are."""
        indexes = self._definitions[binding]
        return self.steps[indexes[0]] if len(indexes) == 1 else None

    def find_first_definition(self, binding: str) -> Step | None:
        """Of several definitions, one gives a real path, and so serves to find a fault."""
        return next((self.steps[index] for index in self._definitions[binding]), None)

    @functools.cached_property
    def deciding_tables(self) -> frozenset[str]:
        """The tables whose rows can decide what an attempt does, unlike one that it only writes."""
        tables = set[str]()
        for step in self.steps:
            is_tested = isinstance(step, Write) and (
                step.where is not None
                or (isinstance(step, Insert) and step.on_conflict != "update")
            )
            is_decided = is_marked_as_work(step) or isinstance(step, Return | Fail)
            sources = [*[step] * is_tested, *(self.list_dependencies(step) if is_decided else ())]
            tables.update(s.table for s in sources if isinstance(s, TableStatement | PrefixRead))
        return frozenset(tables)


def is_abort(step: Step) -> bool:
    return isinstance(step, Fail) or (isinstance(step, Return) and step.rollback)


def list_outcome_variables(flow: DataFlow, call: Call) -> list[Expression]:
    """Return the `outcome` of `call`, and that of each later `lookup` of its key."""
    lookups = (step for step in flow.steps[call.index :] if isinstance(step, Lookup))
    repeats = (step for step in lookups if (step.target, step.key) == (call.target, call.key))
    bindings = (call.binding, *(step.binding for step in repeats))
    return [BindingMember(binding or "", "outcome") for binding in bindings]


@memoize_by_identity(128, lambda operation: (operation.steps,))
def get_data_flow(operation: Operation) -> DataFlow:
    """Return a flow that the analyses of one check, and of the other goals, share."""
    return DataFlow(operation)


def memoize_by_flow(
    compute: Callable[[DataFlow, *_Arguments], _T],
) -> Callable[[DataFlow, *_Arguments], _T]:
    """Like `memoize_by_step`, by the values and types of the arguments: `1` is not `True`."""

    @functools.wraps(compute)
    def get_result(flow: DataFlow, *arguments: *_Arguments) -> _T:
        if (key := (compute, *arguments, *map(type, arguments))) not in flow.step_memo:
            flow.step_memo[key] = compute(flow, *arguments)
        result: _T = flow.step_memo[key]
        return result

    return get_result


def memoize_by_step(compute: Callable[[DataFlow, Step], _T]) -> Callable[[DataFlow, Step], _T]:
    """Keep each result as long as its flow. `compute` must read nothing else."""

    @functools.wraps(compute)
    def get_result(flow: DataFlow, step: Step) -> _T:
        if step is not flow.steps[step.index]:
            return compute(flow, step)
        if (key := (compute, step.index)) not in flow.step_memo:
            flow.step_memo[key] = compute(flow, step)
        result: _T = flow.step_memo[key]
        return result

    return get_result
