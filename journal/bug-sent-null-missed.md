# Sent null missed

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** A sender could send `null`, and was proven not to.
- **Cause:** The analysis ignored MySQL snapshots, a `let` of an update's binding, and a declared outcome `timeout`.
- **Fix:** `plan/sent_values.py` follows all three.
- **Cost:** None measured.
- **Test:** `tests/bugs/dependencies/sent_null_missed`.
