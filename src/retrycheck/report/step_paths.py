"""Finds under which conditions each step of an operation runs, and in which transaction."""

from typing import NamedTuple

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Unary
from retrycheck.model.steps import Fail, If, Lock, Return, Step, Transaction, get_blocks
from retrycheck.report.digests import compute_short_digest, erase_identifiers
from retrycheck.report.references import ReferenceResolver, get_declaration_key
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.steps import NamedDigest


class StepPath(NamedTuple):
    """`conditions` has the branches and the handlers that lead to a step, also past early exits.

    `scopes` holds the transactions and the locks around it.
    """

    conditions: tuple[NamedDigest, ...] = ()
    scopes: tuple[Transaction | Lock, ...] = ()

    @property
    def transaction_index(self) -> int | None:
        return next((scope.index for scope in self.scopes if isinstance(scope, Transaction)), None)


def map_step_paths(operation: Operation) -> dict[int, StepPath]:
    """Return the path of each step, by its index."""
    resolver, paths = ReferenceResolver(operation), dict[int, StepPath]()

    def describe_branch(step: Step, position: int) -> NamedDigest:
        if isinstance(step, If):
            return describe_condition(step, position, resolver)
        key = get_declaration_key(get_service_name(operation.name), step)
        return NamedDigest(compute_short_digest(type(step).__name__), ((key, ""),) if key else ())

    def visit_block(steps: tuple[Step, ...], path: StepPath) -> StepPath:
        """Return the path of the steps that follow the block."""
        for step in steps:
            paths[step.index] = entry = path
            resolver.define_bindings(step)
            blocks = get_blocks(step)
            branches = [describe_branch(step, position) for position in range(len(blocks))]
            open_ends = []
            for position, (block, branch) in enumerate(zip(blocks, branches, strict=True)):
                if isinstance(step, Transaction | Lock) and position == 0:
                    end = visit_block(block, entry._replace(scopes=(*entry.scopes, step)))
                    path = end._replace(scopes=entry.scopes)
                    continue
                end = visit_block(block, entry._replace(conditions=(*entry.conditions, branch)))
                open_ends += [end] * (not ends_attempt(block))
            if isinstance(step, If) and len(open_ends) == 1:
                path = open_ends[0]
        return path

    visit_block(operation.steps, StepPath())
    return paths


def describe_condition(step: If, position: int, resolver: ReferenceResolver) -> NamedDigest:
    """Describe the block of `step` at `position`. A leading `not` only exchanges the blocks."""
    condition = step.condition
    while isinstance(condition, Unary) and condition.operator == "not":
        condition, position = condition.operand, 1 - position
    digest = compute_short_digest((position, erase_identifiers(condition)))
    return NamedDigest(digest, resolver.list_references(step, [condition]))


def ends_attempt(steps: tuple[Step, ...]) -> bool:
    return bool(steps) and isinstance(steps[-1], Return | Fail)
