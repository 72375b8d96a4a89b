# A reset by a computed status

- **Found by** faulty designs that a model wrote to test the fix of resets.
- **Symptom.** A cycle of three statuses was proven idempotent if a write takes the next one from a field, a `let` or another column.
- **Cause.** The abstract run takes that value as unknown, so one input seemed to reset the guard.
- **Fix.** Such a plan is also searched sequentially with one more input of each writer of the table. Expanding the unknown to each status would add lists of five inputs to every such handler, and was not built.
- **Test.** `tests/bugs/scenarios/guard_reset_by_computed_status`.
