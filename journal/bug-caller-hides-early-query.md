# A pass-through caller hid an early query

- **Found by.** A search, by a model, that added a forwarding sender to each test model with a hazard.
- **Symptom.** A request published before its insert, and a subscriber asked for the row. With a caller of that request in the model, the subscriber was proven recoverable.
- **Cause.** At the caller, the writes within its call counted as preceding that call.
- **Fix.** They are judged only at the callee's own send.
- **Test.** `tests/bugs/dependencies/early_input_asks_other_service/pass_through_caller_bug.yaml`.
