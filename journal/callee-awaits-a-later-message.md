# A callee awaits a later message

- **Found by.** An independent test of variants of earlier finds, by a model. The designs are model-labelled.
- **Symptom.** A callee failed until a subscriber had written a row, whose message the caller sent only after the call. No request finished, and `recoverability` was proven.
- **Cause.** `uncommitted_rows.py` considered only the writes of the caller and its callees.
- **Fix.** It also considers each writer whose inputs all come from sends that take effect after the call.
- **Test.** `tests/bugs/dependencies/callee_awaits_message`.
