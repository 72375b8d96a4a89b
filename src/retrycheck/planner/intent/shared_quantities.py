"""Replaces the tests of a quantity that inputs share by choices.

Two roots that take from one stock row multiply each other's states. Once no step observes that row,
the cut removes it, and each root is searched alone.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from retrycheck.model.declarations import FieldType, Operation, Table
from retrycheck.model.expressions import (
    Binary,
    BindingMember,
    Constant,
    Expression,
    InputField,
    iter_nodes,
)
from retrycheck.model.rewriting import NO_INDEX, expand_steps
from retrycheck.model.steps import (
    Call,
    If,
    Let,
    Lock,
    Read,
    Step,
    TableStatement,
    Transaction,
    Update,
    Write,
    counts_each_match,
    iter_steps,
)
from retrycheck.planner.intent.data_conditions import (
    ConditionAbstraction,
    abstract_conditions,
    create_choice_test,
)
from retrycheck.planner.intent.null_values import is_arithmetic
from retrycheck.planner.intent.views import RunView
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.slices.slices import ORACLE

# No model can name a column so. A counted update sets it to 0, by arithmetic, so that it counts
# at its commit like the real one, and changes nothing.
COUNT_COLUMN = "count()"
COUNT_ASSIGNMENTS: dict[str, Expression] = {COUNT_COLUMN: Binary("+", Constant(0), Constant(0))}


def abstract_quantities(view: RunView, operation: Operation) -> Operation:
    """Return an operation with every execution of `abstract_conditions(view, operation)`."""
    operation = abstract_conditions(view, operation)
    abstraction = _QuantityAbstraction(view, operation)
    if not abstraction.statements:
        return operation
    return replace(operation, steps=expand_steps(operation.steps, abstraction.expand_step))


def add_count_column(table: Table) -> Table:
    values = table.initial_values | ({COUNT_COLUMN: (0,)} if table.initial == "present" else {})
    return replace(
        table, columns=table.columns | {COUNT_COLUMN: FieldType("int")}, initial_values=values
    )


def iter_shared_accesses(operation: Operation) -> Iterator[TableStatement | Lock]:
    """Yield those whose key lacks the input's identity, with no snapshot and no handler."""
    steps = list(iter_steps(operation.steps))
    isolated = {
        item.index
        for step in steps
        if isinstance(step, Transaction) and step.isolation != "read_committed"
        for item in iter_steps(step.steps)
    }
    identity = set(map(InputField, operation.input.identity))
    for step in steps:
        if (
            isinstance(step, TableStatement | Lock)
            and step.index not in isolated
            and getattr(step, "on_error", None) is None
            and not identity.issubset(step.key)
        ):
            yield step


class _QuantityAbstraction(ConditionAbstraction):
    """A quantity is a computed column of a table in which no update sets a literal."""

    choice_name = "quantity"

    def __init__(self, view: RunView, operation: Operation) -> None:
        super().__init__(operation)
        footprints = view.get_profile(operation.name).footprints.values()
        updates = [
            (step.table, name, value)
            for footprint in footprints
            for step in footprint.steps
            if isinstance(step, Write)
            for name, value in get_updates(step).items()
        ]
        columns = {
            (t, n) for t, n, value in updates if any(map(is_arithmetic, iter_nodes([value])))
        }
        tables = {table for table, _ in columns}
        tables -= {table for table, _, value in updates if isinstance(value, Constant)}
        self.statements = {
            step.index: step
            for step in iter_shared_accesses(operation)
            if isinstance(step, Read | Update) and step.table in tables
        }
        self._quantities = {
            BindingMember(step.binding, name)
            for step in self.statements.values()
            if isinstance(step, Read) and step.binding is not None
            for table, name in columns
            if table == step.table
        }

    def expand_step(self, step: Step) -> tuple[Step, ...]:
        if isinstance(step, Read) and step.index in self.statements:
            return (replace(step, for_update=False),)
        if isinstance(step, Update) and step.index in self.statements:
            return expand_update(step)
        return super().expand_step(step)

    def is_choice(self, condition: Expression) -> bool:
        is_comparison = isinstance(condition, Binary) and condition.operator not in ("and", "or")
        return is_comparison and not self._quantities.isdisjoint(iter_nodes([condition]))


def expand_update(step: Update) -> tuple[Step, ...]:
    """The update becomes optional, so that the cut needs no lock of it. Its result is a choice."""
    tests_only_presence = step.binding is not None and step.where is None
    is_exact = not counts_each_match(step) if step.counts else tests_only_presence
    if is_exact:
        return (step,)
    name = f"{ORACLE} update {step.index}"
    choice, is_chosen = Call(NO_INDEX, ORACLE, binding=name), create_choice_test(name)
    steps: list[Step] = [choice, If(NO_INDEX, is_chosen, (replace(step, binding=None, counts=()),))]
    name = f"{name} result"
    is_match = create_choice_test(name)
    steps.append(Call(NO_INDEX, ORACLE, binding=name))
    if step.counts:
        steps.append(replace(step, assignments=COUNT_ASSIGNMENTS, where=step.where and is_match))
    elif step.binding is not None:
        steps.append(Let(NO_INDEX, ((step.binding, is_match),)))
    return tuple(steps)
