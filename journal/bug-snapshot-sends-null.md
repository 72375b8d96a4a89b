# Snapshot sends null

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** A read after an ignored insert was taken to find its row under `mysql_repeatable_read`.
- **Cause:** `_is_row_present` ignored the isolation level.
- **Fix:** Only an insert that cannot be ignored shows a row to an older snapshot.
- **Cost:** None measured.
- **Test:** `tests/bugs/dependencies/snapshot_sends_null`.
