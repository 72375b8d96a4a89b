# Resend with key prefixes

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** This faulty design was proven: a timed resend whose provider key has another prefix than that of the first call.
- **Cause.** Except after a timeout, `can_be_same_work` took two keys that each have a literal of their own for different work, even with equal `values`.
- **Open.** No fix was tried.
- **Test.** `tests/bugs/dependencies/resend_with_key_prefixes`.
