# Callee repeat does work

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** `ordering` was proven although a repeated request did work that the first had skipped.
- **Cause:** The premise was only idempotency.
- **Fix:** The premise `answers_finally` is decided from the callee's steps (`plan/skipped_work.py`).
- **Cost:** It recognizes only inbox rows and version guards, so other correct guards can give unknown.
- **Test:** `tests/bugs/dependencies/callee_repeat_does_work`.
