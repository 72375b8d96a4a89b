# An update or an upsert as a test

- **Found by.** An independent test of variants of earlier finds, by a model. The designs are model-labelled.
- **Symptom.** Two inputs used one invitation, or took the last seat, and `race_freedom` was proven.
- **Cause.** An update without `where` did not count as a test of the row's existence. The columns in the `where` of an upsert were not among the cells that an operation relies on, so no write conflicted with them.
- **Fix.** `late_closures.py` reports work beside a later delete of the row that an update has found. `AccessAnalysis` counts the columns that an upsert tests and does not assign.
- **Test.** `tests/bugs/races/conditional_write_variants`.
