# Direction of a callee's version guard

- **Found by:** a review of `plan/skipped_work.py`, by a model.
- **Symptom:** A caller's `ordering` was proven although its callee worked only once the stored version had passed the request's, or stored that version without a guard.
- **Cause:** Any order comparison of a field with the column that stores it counted as final.
- **Fix:** No write may lower or delete the version, and each piece of work is evaluated with the stored version behind, equal and ahead.
- **Test:** `tests/bugs/dependencies/callee_version_direction`.
