# Projections with a `where`, a delete or a message

- **Found by** an independent test of the fix for stale projections, by a model.
- **Symptom.** Six more shapes of a stale projection were proven.
- **Cause.** Any test of the copy's table passed for a version guard, and only an assignment by the reader or a callee stored a copy.
- **Fix.** A guard must test a column that the write assigns, other than to skip an equal value. An insert counts after a delete of its row, or as the alternative of one. A subscriber's write counts if the publisher has read the value without writing its table.
- **Cost.** Three more operations of the generated company (seed 1) get the hazard.
- **Test.** `tests/bugs/races/stale_projection_variants`.
