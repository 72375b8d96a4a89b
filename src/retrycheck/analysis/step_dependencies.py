"""Which steps a step depends on, and which branches skip work, as race freedom defines these."""

from collections.abc import Callable, Iterable

from retrycheck.model.expressions import Binding, BindingMember, Exists, iter_subexpressions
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
    iter_steps,
)

StepIndexes = frozenset[int]


class StepDependencies:
    """`is_work` tells the steps of `steps` that can do work. All mappings are keyed by step index.

    `dependencies` is transitive. `work_dependencies` adds each later `if` that can roll back the
    transaction of the step, with its dependencies. `transactions` has the enclosing transaction.
    `skipping_branches` holds each `if` with a value under which work of the other is unreachable.
    """

    def __init__(self, steps: tuple[Step, ...], is_work: Callable[[Step], bool]) -> None:
        self.dependencies: dict[int, StepIndexes] = {}
        self.transactions: dict[int, Transaction] = {}
        self.skipping_branches: set[tuple[int, bool]] = set()
        self._is_work = is_work
        self._definitions: dict[str, set[int]] = {}
        self._exiting_branches: set[int] = set()
        self._visit_block(steps, frozenset())
        self._find_reachable_work(steps, frozenset())
        self.work_dependencies = dict(self.dependencies)
        for transaction in (step for step in iter_steps(steps) if isinstance(step, Transaction)):
            self._visit_transaction(transaction)

    def _close(self, indexes: Iterable[int]) -> StepIndexes:
        return frozenset(indexes).union(*(self.dependencies[index] for index in indexes))

    def _visit_block(self, steps: tuple[Step, ...], enclosing: StepIndexes) -> None:
        for step in steps:
            definitions = (self._definitions.get(name, ()) for name in _collect_used_names(step))
            self.dependencies[step.index] = self._close(
                enclosing.union(self._exiting_branches, *definitions)
            )
            for name in _list_defined_names(step):
                self._definitions.setdefault(name, set()).add(step.index)
            is_branch = isinstance(step, If)
            for block in get_blocks(step):
                self._visit_block(block, enclosing | {step.index} if is_branch else enclosing)
            if is_branch and _can_exit(step):
                self._exiting_branches.add(step.index)

    def _visit_transaction(self, transaction: Transaction) -> None:
        guards: StepIndexes = frozenset()
        rollback_dependencies = set[int]()
        for step in reversed(list(iter_steps(transaction.steps))):
            self.transactions[step.index] = transaction
            self.work_dependencies[step.index] |= guards
            if _is_rollback(step):
                rollback_dependencies |= self.dependencies[step.index]
            elif isinstance(step, If) and step.index in rollback_dependencies:
                guards |= self._close((step.index,))

    def _find_reachable_work(self, steps: tuple[Step, ...], after: StepIndexes) -> StepIndexes:
        """Return the work that is reachable from `steps`, given that reachable `after` them."""
        for step in reversed(steps):
            blocks = [self._find_reachable_work(block, after) for block in get_blocks(step)]
            if isinstance(step, Return | Fail):
                after = frozenset()
            elif isinstance(step, If):
                for value in (True, False):
                    if blocks[value] - blocks[not value]:
                        self.skipping_branches.add((step.index, value))
                after = blocks[0] | blocks[1]
            elif isinstance(step, Lock):
                after = blocks[0] if step.on_busy is None else blocks[0] | blocks[1]
            elif isinstance(step, Transaction):
                after = frozenset().union(*blocks)
            else:
                after = after.union(*blocks, (step.index,) if self._is_work(step) else ())
        return after


def _can_exit(step: Step) -> bool:
    """A handler that only fails does what the attempt does without it."""
    handlers = [getattr(step, name, None) for name in ("on_error", "on_timeout")]
    return isinstance(step, Return | Fail) or any(
        any(map(_can_exit, block))
        for block in get_blocks(step)
        if not (block in handlers and block and isinstance(block[0], Fail))
    )


def _is_rollback(step: Step) -> bool:
    return isinstance(step, Fail) or (isinstance(step, Return) and step.rollback)


def _collect_used_names(step: Step) -> set[str]:
    return {
        node.name if isinstance(node, Binding) else node.binding
        for expression in get_expressions(step)
        for node in iter_subexpressions(expression)
        if isinstance(node, Binding | BindingMember | Exists)
    }


def _list_defined_names(step: Step) -> list[str]:
    if isinstance(step, Let):
        return [name for name, _ in step.bindings]
    binding: str | None = getattr(step, "binding", None)
    return [] if binding is None else [binding]
