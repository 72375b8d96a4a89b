"""The initial rows of each table: those that it declares, and those of later times.

Two inputs cannot reach a limit of five runs, or sell the last of ten items. So the may semantics
also starts a compared counter at any value toward which its writes move it, and, if no scenario
reaches some step, the written rows with any content. Race freedom starts each column that a write
sets by arithmetic at any value, in both semantics.
"""

from msgspec.structs import replace

from retrycheck.analysis.footprints import Column
from retrycheck.analysis.nullability import collect_null_tested_columns
from retrycheck.model.declarations import Table
from retrycheck.model.steps import Insert, PrefixRead, iter_steps
from retrycheck.schema.traces import Semantics
from retrycheck.schema.values import Scalar
from retrycheck.semantics.bounds.counter_starts import ColumnUse, collect_column_uses
from retrycheck.semantics.bounds.domain_types import TableDomain, ValueDomain, create_type_domain
from retrycheck.semantics.bounds.guard_resets import list_enabling_tables
from retrycheck.semantics.bounds.memo import memoize_analysis
from retrycheck.semantics.bounds.prefix_tests import needs_several_rows
from retrycheck.slices.slices import Slice

_PRESENCES = {"absent": (False,), "present": (True,), "any": (False, True)}


@memoize_analysis
def create_table_domains(slice_: Slice, semantics: Semantics) -> dict[str, TableDomain]:
    """Every row of must is one of may."""
    builder = _DomainBuilder(slice_, semantics)
    return {name: builder.create_domain(name, table) for name, table in slice_.tables.items()}


def _is_compared_counter(use: ColumnUse) -> bool:
    """Its limit can be a literal, a field or another column."""
    return bool(use.directions) and use.is_compared


class _DomainBuilder:
    def __init__(self, slice_: Slice, semantics: Semantics) -> None:
        operations = (slice_.operation, *slice_.peers)
        composition = slice_.composition
        # A later row would lack the counts of the steps that have produced it.
        self._is_may = semantics == "may" and (composition is None or composition.has_later_rows)
        self._property = slice_.goal.property
        self._null_tested_columns = collect_null_tested_columns(operations)
        self._uses = collect_column_uses(slice_)
        self._enabling_tables = list_enabling_tables(slice_) if self._is_may else []
        self._slice, self._semantics = slice_, semantics
        steps = [step for operation in operations for step in iter_steps(operation.steps)]
        self._prefix_tables = {step.table for step in steps if isinstance(step, PrefixRead)}
        self._inserted_tables = {step.table for step in steps if isinstance(step, Insert)}

    def create_domain(self, name: str, table: Table) -> TableDomain:
        presences, columns = _PRESENCES[table.initial], {}
        uses = {column: self._uses[Column(name, column)] for column in table.columns}
        is_later_row = table.initial == "absent" and self._can_exist_later(name, table, uses)
        has_stored_values = is_later_row or (self._is_may and self._has_row_conditions(table))
        for column, type_ in table.columns.items():
            domain = create_type_domain(type_, Column(name, column) in self._null_tested_columns)
            literals = () if is_later_row else table.initial_values.get(column)
            if name in self._enabling_tables:
                columns[column] = domain.add_literals(literals or ())
            elif literals is None:
                columns[column] = domain
            else:
                columns[column] = self._widen_literals(
                    literals, domain, uses[column], has_stored_values
                )
        is_open = is_later_row or name in self._enabling_tables
        presences = _PRESENCES["any"] if is_open else presences
        return TableDomain(presences, columns, self._has_other_rows(name, table))

    def _has_other_rows(self, name: str, table: Table) -> bool:
        """Where `initial` excludes them, they are later rows: their number is like a counter."""
        is_restricted = table.initial == "absent" or bool(table.initial_values)
        if name not in self._prefix_tables or not is_restricted:
            return True
        if self._is_may or self._property == "race_freedom":
            return True
        return self._semantics == "may" and (
            table.initial != "absent" or needs_several_rows(self._slice, name)
        )

    def _has_row_conditions(self, table: Table) -> bool:
        has_conditions = table.invariant or table.transitions or table.final_state
        return self._property == "invariants" and bool(has_conditions)

    def _can_exist_later(self, name: str, table: Table, uses: dict[str, ColumnUse]) -> bool:
        has_limited_counter = any(map(_is_compared_counter, uses.values()))
        has_tested_sum = any(use.is_set_by_arithmetic and use.is_compared for use in uses.values())
        return name in self._inserted_tables and (
            (self._is_may and (has_limited_counter or self._has_row_conditions(table)))
            or (self._property == "race_freedom" and has_tested_sum)
        )

    def _widen_literals(
        self,
        literals: tuple[Scalar, ...],
        type_domain: ValueDomain,
        use: ColumnUse,
        has_stored_values: bool,
    ) -> ValueDomain:
        """Return the initial `literals` of a column, and the values that it can have later."""
        if self._property == "race_freedom" and use.is_set_by_arithmetic:
            nulls = [None] if has_stored_values and None in use.stored_literals else []
            return replace(type_domain, literals=()).add_literals((*literals, *nulls))
        if not has_stored_values and not (self._is_may and _is_compared_counter(use)):
            return ValueDomain(literals)
        literals = (*literals, *use.stored_literals)
        if use.stores_other or not literals:
            return type_domain.add_literals(literals)
        if (
            not (starts := [literal for literal in literals if type(literal) is int])
            or not use.directions
        ):
            return ValueDomain().add_literals(literals)
        later_values = ValueDomain(
            has_integers=True,
            minimum=type_domain.minimum if -1 in use.directions else min(starts),
            maximum=type_domain.maximum if 1 in use.directions else max(starts),
        )
        return later_values.add_literals(literals)
