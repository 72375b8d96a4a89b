# Atomic callee loses work

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** A caller was proven although its `atomic` callee answered `ok` without work.
- **Cause:** `atomic` was required instead of `resumable`.
- **Fix:** Both are required, unless the caller is `atomic` and has no other work.
- **Cost:** One more check for each such callee.
- **Test:** `tests/bugs/dependencies/atomic_callee_loses_work`.
