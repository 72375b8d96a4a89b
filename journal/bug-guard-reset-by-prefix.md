# A guard that a prefix read tests

- **Found by** an independent test of the scenarios, by a model.
- **Symptom.** A charge behind `count == 0` was proven idempotent, although two peers expire the row.
- **Cause.** The cells that a `prefix` read uses were no tested cells.
- **Fix.** They are, and a change is a reset if it can change what the row contributes to the count or the sum.
- **Test.** `tests/bugs/scenarios/guard_reset_by_prefix`.
