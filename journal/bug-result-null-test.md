# A result was never null

- **Found by** an independent test of the scenarios, by a model.
- **Symptom.** A call behind `found.customer_id == null` was proven idempotent once the target had a transient outcome.
- **Cause.** A guard answered unknown only if no fault could leave the member `null`, even on a path that never reaches the test.
- **Fix.** A variant of the slice gives the target further outcomes with that member `null`, so the guard is gone. Following the member into a column that is tested for `null` was not built: it would make the usual `label_id == null` guard unknown.
- **Test.** `tests/bugs/scenarios/result_null_test`.
