"""Finds what may keep each step of an operation from violating a requirement.

A *protection* is a key, a condition on shared state, a transaction, a lock or an outbox. Its digest
contains no name and no position, so renames and moved lines keep it. A comparison applies the
renames to its references.
"""

from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expression,
    InputField,
    Unary,
    iter_subexpressions,
)
from retrycheck.model.steps import (
    If,
    Insert,
    Let,
    Lock,
    PrefixRead,
    Publish,
    Read,
    Step,
    TableStatement,
    Transaction,
    Update,
    get_blocks,
)
from retrycheck.report.digests import compute_short_digest, erase_identifiers, erase_name
from retrycheck.report.references import ReferenceResolver
from retrycheck.report.step_paths import ends_attempt
from retrycheck.schema.steps import NamedDigest


class Protection(NamedTuple):
    """It rests on the rows of `tables`. `named` is set if it reads fields or columns."""

    digest: str
    tables: frozenset[str] = frozenset()
    named: NamedDigest | None = None


STABLE_VALUES_DIGEST = compute_short_digest("stable values")


class _Definition(NamedTuple):
    """What defines a binding."""

    digest: str
    reads_only_input: bool
    tables: frozenset[str]


_Protections = frozenset[Protection]
_Reference = Binding | BindingMember | Exists


class ProtectionFinder:
    def __init__(self, operation: Operation) -> None:
        self._operation = operation
        self._resolver = ReferenceResolver(operation)
        self._bindings: dict[str, _Definition] = {}
        # What each step gets from the steps around it and before it, by step index.
        self._inherited: dict[int, _Protections] = {}
        self._visit_block(operation.steps, frozenset())

    def collect_protections(self, step: Step) -> _Protections:
        return self._inherited[step.index].union(self._iter_own_protections(step))

    def _visit_block(self, steps: tuple[Step, ...], protections: _Protections) -> _Protections:
        """Return the protections that the steps of the block give to those after it."""
        for step in steps:
            self._inherited[step.index] = protections
            self._define_bindings(step)
            self._resolver.define_bindings(step)
            if isinstance(step, If):
                branches = ((step.then_steps, True), (step.else_steps, False))
                ends = [
                    (block, protections.union(self._iter_conditions(step, step.condition, is_true)))
                    for block, is_true in branches
                ]
                ends = [(block, self._visit_block(block, inner)) for block, inner in ends]
                open_ends = [after for block, after in ends if not ends_attempt(block)]
                protections = open_ends[0] if len(open_ends) == 1 else protections
            elif isinstance(step, Transaction | Lock):
                scope = frozenset(self._iter_scope_protections(step))
                body, *handlers = get_blocks(step)
                for handler in handlers:
                    self._visit_block(handler, protections)
                protections |= self._visit_block(body, protections | scope) - scope
            else:
                for handler in get_blocks(step):
                    self._visit_block(handler, protections)
                is_claim = isinstance(step, Insert) and step.on_conflict == "fail"
                if is_claim or (isinstance(step, Read) and step.for_update):
                    digest = self._digest_statement(step, "before")
                    protections |= {self._name_key(step, digest, _get_tables(step))}
        return protections

    def _define_bindings(self, step: Step) -> None:
        for name, value in step.bindings if isinstance(step, Let) else ():
            self._bindings[name] = _Definition(
                self._digest_expression(value),
                self._reads_only_input(value),
                self._collect_tables(value),
            )
        if binding := getattr(step, "binding", None):
            self._bindings[binding] = _Definition(
                self._digest_statement(step, "binding"), False, _get_tables(step)
            )

    def _iter_scope_protections(self, step: Transaction | Lock) -> Iterator[Protection]:
        if isinstance(step, Lock):
            yield self._name_key(step, self._digest_statement(step, step.lifetime))
        else:
            levels = {"read_committed", step.isolation}
            yield from map(Protection, map(compute_short_digest, levels))

    def _name_key(
        self, step: Step, digest: str, tables: frozenset[str] = frozenset()
    ) -> Protection:
        """Return the protection that the key of `step` gives."""
        references = self._resolver.list_references(step, getattr(step, "key", ()))
        return Protection(digest, tables, NamedDigest(digest, references))

    def _iter_own_protections(self, step: Step) -> Iterator[Protection]:
        yield Protection(compute_short_digest(type(step).__name__), _get_tables(step))
        if key := getattr(step, "key", ()):
            digest = compute_short_digest(("key", *map(self._digest_expression, key)))
            yield self._name_key(step, digest)
        if where := getattr(step, "where", None):
            yield from self._iter_conditions(step, where, True)
        values = [*getattr(step, "values", {}).values()]
        if isinstance(step, Insert | Update):
            values += (step.assignments or {}).values()
        properties = {
            "stable values": all(map(self._reads_only_input, values)),
            "no overwrite": isinstance(step, Insert) and step.on_conflict != "update",
            "outbox": isinstance(step, Publish) and step.outbox is not None,
        }
        yield from (
            Protection(compute_short_digest(n)) for n, is_set in properties.items() if is_set
        )

    def _iter_conditions(
        self, step: Step, condition: Expression, is_true: bool
    ) -> Iterator[Protection]:
        """Yield the conjuncts of `condition` or of its negation, but none on the input alone."""
        if isinstance(condition, Unary) and condition.operator == "not":
            yield from self._iter_conditions(step, condition.operand, not is_true)
        elif isinstance(condition, Binary) and condition.operator == ("and" if is_true else "or"):
            yield from self._iter_conditions(step, condition.left, is_true)
            yield from self._iter_conditions(step, condition.right, is_true)
        elif not self._reads_only_input(condition):
            digest = compute_short_digest((is_true, self._digest_expression(condition)))
            named = NamedDigest(
                compute_short_digest((digest, erase_identifiers(condition))),
                self._resolver.list_references(step, [condition]),
            )
            yield Protection(digest, self._collect_tables(condition) | _get_tables(step), named)

    def _reads_only_input(self, expression: Expression) -> bool:
        return all(
            isinstance(node, Constant | InputField | Unary | Binary)
            or (isinstance(node, Binding) and self._get_definition(node).reads_only_input)
            for node in iter_subexpressions(expression)
        )

    def _digest_statement(self, step: Step, role: str) -> str:
        where = getattr(step, "where", None)
        expressions = (*getattr(step, "key", ()), *([where] if where else []))
        digests = list(map(self._digest_expression, expressions))
        on_conflict = getattr(step, "on_conflict", None)
        return compute_short_digest((role, type(step).__name__, on_conflict, digests))

    def _digest_expression(self, expression: Expression) -> str:
        return compute_short_digest(list(map(self._erase_name, iter_subexpressions(expression))))

    def _erase_name(self, node: Expression) -> object:
        if isinstance(node, InputField):
            return "input", node.name in self._operation.input.identity
        if isinstance(node, _Reference):
            return type(node).__name__, self._get_definition(node).digest
        return erase_name(node)

    def _collect_tables(self, expression: Expression) -> frozenset[str]:
        nodes = (n for n in iter_subexpressions(expression) if isinstance(n, _Reference))
        return frozenset[str]().union(*(self._get_definition(node).tables for node in nodes))

    def _get_definition(self, node: _Reference) -> _Definition:
        name = node.name if isinstance(node, Binding) else node.binding
        return self._bindings.get(name, _Definition("", False, frozenset()))


def _get_tables(step: Step) -> frozenset[str]:
    return frozenset([step.table] if isinstance(step, TableStatement | PrefixRead) else ())
