# A status query counted as a resend, and two notices had no true remedy

- **Found by.** An independent test of the new patterns, by a model.
- **Symptom.** A query of a callee after a timeout made idempotency unknown. Two independent mails that can bounce were settled only by `early_inputs: excluded`, which was untrue.
- **Cause.** A slice does not show whether a callee does work, and an `abandoned` return did not count as handling an outcome.
- **Fix.** Within a slice, only calls of two externals are compared; the planner follows callees, and now also pairs a callee with a later call of an external (`other_external_after_callee_bug`). An `abandoned` return handles a failed outcome, and the reason names that edit.
- **Test.** `resend_variants/status_query_after_timeout_fix` and `early_call_at_provider/independent_notices_fix` in `tests/bugs`. Both were unknown.
