# Early call variants

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** This faulty design was proven: a cancellation that overtakes its booking, if `NOT_FOUND` is in upper case or only logged, or another service books.
- **Cause.** `early_calls.py` matched names in lower case only, took any write for handling of the outcome, and looked for the booking in one service.
- **Fix.** Names match in any case, with or without `_`. A `bookkeeping` write that no other operation uses does not handle the outcome. The new relation `calling_services` finds the booking in each service that sends the external a key.
- **Cost.** No correct model of the tests, the independent tests or the examples gained a hazard, and no operation of the company of seed 4217.
- **Limit**, from the code. If neither of two subscribers handles the outcome, both are unknown, since the model does not say which is the booking. A booking without a key in another service is not found.
- **Test.** `tests/bugs/lost_work/early_call_variants`.
