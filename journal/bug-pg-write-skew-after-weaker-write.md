# A rule missed write skew after a weaker write

- **Found by** the comparison with real databases.
- **Symptom.** `current-reads` proved two serializable sign-offs beside a READ COMMITTED heartbeat. PostgreSQL commits both. The search with three inputs already found it.
- **Cause.** The rule looked only at writers of the columns that were read, but any new version of the row escapes the predicate lock.
- **Fix.** The rule uses `serializable` only if no weaker write, and no writer outside the slice, can replace a row of either table.
- **Cost.** Such designs go to the search.
- **Test.** `tests/bugs/runtime/pg_write_skew_after_weaker_write`.
- **The search.** With the default of two inputs it proved the design too. It now adds the lists of two serializable transactions that can skew and one weaker writer of their tables: `default_bounds_bug.yaml`.
