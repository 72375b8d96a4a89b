# An early input did part of its work under `atomic`

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** An early cancellation voided the payment and missed its row, and an early label went out without an address. Both were proven under `atomic`, and not under `guaranteed`.
- **Cause.** `atomic` accepts an input without work, so the test for early inputs was switched off for it altogether.
- **Fix.** The test runs, in the solver and in the replay, and needs the early input to do work. An input that is ignored whole stays accepted.
- **Test.** `tests/bugs/lost_work/early_input_under_atomic`.
