# Any other step hid an early input

- **Found by** an independent test of the scenarios, by a model.
- **Symptom.** A cancellation that also refunds was proven recoverable, although it misses its booking if it comes first.
- **Cause.** An input counted as handled if its first run executed any step.
- **Fix.** Each table is judged alone. Handling is a write to it or to a table that the peer reads, or a step of the early path alone, such as parking the message. A row in a shared inbox is none.
- **Test.** `tests/bugs/scenarios/early_input_with_other_work`.
