# A rule missed write skew after a weaker write

- **Found by** the comparison with real databases.
- **Symptom.** `current-reads` proved two serializable sign-offs beside a READ COMMITTED heartbeat. PostgreSQL commits both. The search with three inputs already found it.
- **Cause.** The rule looked only at writers of the columns that were read, but any new version of the row escapes the predicate lock.
- **Fix.** The rule uses `serializable` only if no weaker write, and no writer outside the slice, can replace a row of either table.
- **Cost.** Such designs go to the search.
- **Test.** `tests/bugs/runtime/pg_write_skew_after_weaker_write`.
- **Open.** With the default of two inputs, the search still proves the design: `default_bounds_bug.yaml` is an expected failure.
