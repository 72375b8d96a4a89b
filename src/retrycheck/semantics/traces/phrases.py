"""Readable names for the values, rows, labels and conditions of one trace."""

import json
import re
from collections import Counter
from collections.abc import Iterable, Iterator
from string import ascii_uppercase

from retrycheck.model.declarations import Operation, Table
from retrycheck.model.expressions import (
    ABSENT_TEXT,
    Binary,
    BindingMember,
    Constant,
    Expression,
    InputField,
    RowColumn,
    Unary,
    format_operand,
    iter_nodes,
    iter_subexpressions,
)
from retrycheck.model.steps import get_expressions, iter_steps
from retrycheck.schema.traces import Symbol
from retrycheck.semantics.execution.scenario_context import ScenarioContext
from retrycheck.semantics.execution.state import HeldLock, Row, RowId
from retrycheck.semantics.execution.values import Data, Datum, Generated, Truth, convert_sample
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.semantics.properties.labels import TIMEOUT_OUTCOME, Label

# A literal that cannot be mistaken for a symbol, a number or a keyword needs no quotes.
_PLAIN_WORD = re.compile(r"(?!(true|false|null)$)[a-z][\w.-]*")
_PRECEDENCE = {"or": 0, "and": 1, "not": 2, "+": 4, "-": 4}
_COMPARISON_PRECEDENCE = 3
_NEGATION_PRECEDENCE = 5


class Phrases:
    """Symbols become A, B, ... in order of first use. Generated values become fresh#1, id#1, ..."""

    def __init__(self, context: ScenarioContext) -> None:
        self._context = context
        self._symbol_names: dict[Symbol, str] = {}
        self._generated_numbers: dict[tuple[int, int, int], int] = {}
        self._generated_counts: Counter[bool] = Counter()

    def forget_value(self, value: Generated) -> None:
        """Give `value` a new name, because the state reuses the serial of a value that is gone."""
        self._generated_numbers.pop((value.input_index, value.site, value.serial), None)

    def format_value(self, value: Datum) -> str:
        match value:
            case Symbol():
                cycle, letter = divmod(len(self._symbol_names), len(ascii_uppercase))
                return self._symbol_names.setdefault(
                    value, f"{ascii_uppercase[letter]}{cycle or ''}"
                )
            case Generated(input_index, site, serial, member):
                if (input_index, site, serial) not in self._generated_numbers:
                    self._generated_counts[member is None] += 1
                    number = self._generated_counts[member is None]
                    self._generated_numbers[input_index, site, serial] = number
                return f"{member or 'fresh'}#{self._generated_numbers[input_index, site, serial]}"
        return _format_literal(value)

    def format_values(self, values: Data) -> str:
        return ", ".join(self.format_value(value) for value in values if value != ABSENT_TEXT)

    def format_pairs(self, pairs: Iterable[tuple[str, Datum]]) -> str:
        """Omit the fillers of lowerings, and join the parts `name~1`, ... of a derived value."""
        parts: dict[str, list[Datum]] = {}
        for name, value in pairs:
            if value != ABSENT_TEXT:
                parts.setdefault(_get_whole_name(name), []).append(value)
        return ", ".join(f"{name} {self._format_parts(values)}" for name, values in parts.items())

    def format_written(self, pairs: Iterable[tuple[str, Datum]]) -> str:
        """A composed slice has `null` in place of each value that cannot influence a count."""
        is_cut = self._context.slice.composition is not None
        return self.format_pairs(pair for pair in pairs if not (is_cut and pair[1] is None))

    def _format_parts(self, values: list[Datum]) -> str:
        first, *others = values
        if not others:
            return self.format_value(first)
        if isinstance(first, str) and first.endswith(")"):
            return f"derive({first.rpartition('(')[0]}, {self.format_values(tuple(others))})"
        return f"({self.format_values(tuple(values))})"

    def get_table(self, name: str) -> Table:
        return self._context.slice.tables[name]

    def format_row_id(self, row_id: RowId) -> str:
        names = self._context.slice.tables[row_id.table].key
        return f"{row_id.table}[{self.format_pairs(zip(names, row_id.key, strict=False))}]"

    def is_unique(self, table: str) -> bool:
        return self._context.slice.tables[table].unique

    def format_columns(self, table: str, row: Data) -> str:
        slice_ = self._context.slice
        pairs = zip(slice_.tables[table].columns, row, strict=True)
        if slice_.composition is None or table == slice_.composition.table:
            return self.format_pairs(pairs)
        # The slice lacks the writes of any other column, so its initial value can be outdated.
        kept = {name for item in list_operations(slice_) for name in _iter_columns(item, table)}
        return self.format_written(pair for pair in pairs if pair[0] in kept)

    def format_row_change(self, row_id: RowId, old_row: Row, new_row: Row) -> str:
        composition = self._context.slice.composition
        if composition and row_id.table == composition.table and new_row is not None:
            old_row = old_row or (0,) * len(new_row)
        if new_row is None:
            change = "deleted"
        elif old_row is None:
            change = join_phrases("inserted", "with", self.format_columns(row_id.table, new_row))
        elif old_row == new_row:
            change = join_phrases("unchanged", "at", self.format_columns(row_id.table, new_row))
        else:
            columns = zip(
                self._context.slice.tables[row_id.table].columns, old_row, new_row, strict=True
            )
            change = ", ".join(
                f"{name} {self.format_value(old)} -> {self.format_value(new)}"
                for name, old, new in columns
                if old != new
            )
        return f"{self.format_row_id(row_id)}: {change}"

    def format_lock(self, lock: HeldLock) -> str:
        return f"lock {lock.name}" + (f"[{self.format_values(lock.key)}]" if lock.key else "")

    def format_key(self, input_index: int) -> str:
        """Return the key of the goal in an input, such as `order_id A`."""
        fields = self._context.fields[input_index]
        context = self._context
        operation = context.lineage.operations[input_index]
        is_member = operation.name in context.checks.monitored_operations
        names = context.slice.goal.key if is_member else operation.input.identity
        key = self.format_pairs((name, fields[name]) for name in names)
        return key or f"input {input_index + 1}"

    def format_label(self, label: Label) -> str:
        """Return a noun phrase, such as `the update of orders (status paid)`."""
        assignments = (*label.values, *label.assignments)
        # The tag of a derived value is a literal, but the value is one only if all its parts are.
        variable_names = {_get_whole_name(name) for name, value in assignments if not value}
        details = self.format_pairs(
            (name, value[0])
            for name, value in assignments
            if value and _get_whole_name(name) not in variable_names
        )
        match label.kind:
            case "outcome" if label.outcome == TIMEOUT_OUTCOME:
                return f"a timeout of {label.target}"
            case "outcome":
                return f"the outcome {self.format_value(label.outcome)} of {label.target}"
            case "expired":
                return f"a check in which expired() is {self.format_value(label.outcome)}"
            case "rejected":
                return f"the rejection of input {int(label.target) + 1}"
        externals = self._context.slice.externals
        external = externals.get(str(label.target))
        if label.outcome is not None and (external is None or len(external.outcomes) > 1):
            outcome = self.format_pairs([("outcome", label.outcome)])
            details = ", ".join(filter(None, (details, outcome)))
        preposition = {"insert": "into", "update": "of", "delete": "from"}.get(label.kind, "to")
        return (
            f"the {'undone ' * label.is_undone}{label.kind} {preposition} {label.target}"
            + f" ({details})" * bool(details)
        )


def _iter_columns(operation: Operation, table: str) -> Iterator[str]:
    """Yield a superset of the columns of `table` that the operation assigns or uses."""
    steps = list(iter_steps(operation.steps))
    expressions = [expression for step in steps for expression in get_expressions(step)]
    is_polled = operation.poll is not None and operation.poll.table == table
    statements = [step for step in steps if getattr(step, "table", None) == table]
    for step in statements:
        yield from (*getattr(step, "values", ()), *(getattr(step, "assignments", None) or ()))
    expressions += filter(None, [operation.poll.where] if operation.poll else [])
    for node in iter_nodes(expressions) if statements or is_polled else ():
        if isinstance(node, BindingMember):
            yield node.member
        elif isinstance(node, RowColumn) or (is_polled and isinstance(node, InputField)):
            yield node.name


def join_phrases(head: str, connector: str, tail: str) -> str:
    """Return the three parts with spaces between them, or only `head` if `tail` is empty."""
    return f"{head} {connector} {tail}" if tail else head


def format_expression(expression: Expression, outer_precedence: int = 0) -> str:
    match expression:
        case Constant(value):
            return _format_literal(convert_sample(value))
        case Binary("+") if (product := _format_product(expression)) is not None:
            precedence, text = _NEGATION_PRECEDENCE - 1, product
        case Unary(operator, operand):
            precedence = _NEGATION_PRECEDENCE if operator == "-" else _PRECEDENCE[operator]
            text = ("-" if operator == "-" else "not ") + format_expression(operand, precedence)
        case Binary(operator, left, right):
            precedence = _PRECEDENCE.get(operator, _COMPARISON_PRECEDENCE)
            left_text = format_expression(left, precedence + (operator not in _PRECEDENCE))
            text = f"{left_text} {operator} {format_expression(right, precedence + 1)}"
        case _:
            return format_operand(expression)
    return f"({text})" if precedence < outer_precedence else text


def _get_whole_name(name: str) -> str:
    """Return `invoice_id` for the part `invoice_id~1` of a derived value, or else `name`."""
    whole, _, position = name.rpartition("~")
    return whole if whole and position.isdigit() else name


def _format_product(total: Expression) -> str | None:
    """The loader writes a product as a sum of equal operands."""
    nodes = iter_subexpressions(total)
    operands = [node for node in nodes if not (isinstance(node, Binary) and node.operator == "+")]
    is_product = len(operands) > 2 and len(set(operands)) == 1
    return f"{len(operands)} * {format_expression(operands[0])}" if is_product else None


def _format_literal(value: Datum) -> str:
    if isinstance(value, Truth):
        return value.value
    if isinstance(value, str) and _PLAIN_WORD.fullmatch(value):
        return value
    return json.dumps(value, ensure_ascii=False)
