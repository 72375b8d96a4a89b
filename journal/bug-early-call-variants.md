# Early call variants

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** This faulty design was proven: a cancellation that overtakes its booking, if `NOT_FOUND` is in upper case or only logged, or another service books.
- **Cause.** `early_calls.py` matched names in lower case only, took any write for handling of the outcome, and looked for the booking in one service.
- **Open.** No fix was tried.
- **Test.** `tests/bugs/lost_work/early_call_variants`.
