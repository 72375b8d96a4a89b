"""Finds the columns that never hold `null`, although a write copies a value that could be one."""

from retrycheck.rules.induction.cells import ColumnName
from retrycheck.rules.induction.footprints import Footprints
from retrycheck.slices.slices import Slice
from retrycheck.symbolic.solving import Budget, Solver
from retrycheck.symbolic.terms import FALSE


def create_footprints(slice_: Slice, budget: Budget) -> Footprints:
    """Return footprints in which a column is `null` only if an initial row or a write allows it.

    This is an induction on the commits. It assumes that no row has `null` in some columns, and
    drops each column to which a write can then assign `null`, until none is left to drop.
    """
    null_columns: frozenset[ColumnName] = frozenset()
    while found := _find_null_columns(footprints := Footprints(slice_, null_columns), budget):
        null_columns |= found
    return footprints


def _find_null_columns(footprints: Footprints, budget: Budget) -> set[ColumnName]:
    terms, found, solver = footprints.terms, set(), None
    for probe in footprints.probes.values():
        for write in probe.writes.values():
            for column, (is_assigned, value) in write.cells.items():
                name = (write.step.table, column)
                if name in found or name not in footprints.cells.assumed_columns:
                    continue
                is_stored = terms.conjoin(is_assigned, terms.is_null(value))
                if is_stored != FALSE:
                    solver = solver or Solver(terms, budget)
                    if solver.is_satisfiable(is_stored, write.transaction.is_committed):
                        found.add(name)
    return found
