# Damaged results db blocks check

- **Found by.** An independent test of the service, by a model.
- **Symptom.** A truncated `results.db` made each `check` exit 4.
- **Cause.** SQLite's errors were passed on.
- **Fix.** `check` removes the file after any error of the store, and runs once more. Handling only
  `SQLITE_CORRUPT` failed: flipped bits also show as a read-only database and as undecodable
  messages.
- **Cost.** The cached results are lost, also after a timeout on the file's lock.
- **Test.** `tests/cli/test_local_runs.py`
