# An input that overtakes a peer's call

- **Found by** faulty designs that a model wrote to test the fix of early inputs.
- **Symptom.** A refund that looks up its charge, and is acknowledged if there is none, was proven recoverable.
- **Cause.** Only a row could be awaited.
- **Fix.** The query also runs on a variant in which the peer inserts a row after its call, and the lookup reads it. No execution replays, so the answer is unknown. The row has the first outcome only.
- **Test.** `tests/bugs/scenarios/early_input_before_call`.
