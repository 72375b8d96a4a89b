# A resend under a new identity

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** A retry topic or a sweeper sent a payment again under another key, and idempotency was proven.
- **Cause.** `reconciles` puts the timeout into the baseline, a sweeper's send is a step of its own, and no slice holds the receiver.
- **Fix.** `plan/hazards/resends.py` follows both sends to their calls and increments, and compares the keys there. Comparing the identities of the sends would reject a receiver that deduplicates by a business key.
- **Test.** `tests/bugs/dependencies/resend_under_new_identity`.
- **Second test.** An independent test of the fix, by a model, had ten more forms proven. Any tested row, such as a balance, passed for a mark; any two keys from rows passed for equal; only `row.c + x` was work; and a sweeper had to use the same channel and literals. All ten are now tests.
- **Third test.** Three more writes passed for marks: an untested `updated_at`, an optimistic lock, and a status that the guard admits. A mark must now be able to falsify the guard.
