# Stuck on null column

- Found by an independent test of the checker, by a model.
- Symptom: Arithmetic on an `optional` column failed for ever, and was proven.
- Cause: A scenario in which the input never returns is skipped.
- Fix: A pattern finds such arithmetic on a column that no update sets. The assumption `awaited-row` is still listed only for an operation with a `fail`.
- Cost: No search. The pattern is syntactic, so it can miss a value that passes through other steps. The verdict is unknown, not disproven.
- Test: `tests/bugs/lost_work/stuck_on_null_column`.
