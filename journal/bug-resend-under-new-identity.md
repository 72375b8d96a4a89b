# A resend under a new identity

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** A retry topic or a sweeper sent a payment again under another key, and idempotency was proven.
- **Cause.** `reconciles` puts the timeout into the baseline, a sweeper's send is a step of its own, and no slice holds the receiver.
- **Fix.** `plan/hazards/resends.py` follows both sends to their calls and increments, and compares the keys there. Comparing the identities of the sends would reject a receiver that deduplicates by a business key.
- **Test.** `tests/bugs/dependencies/resend_under_new_identity`.
