# An early input behind a callee

- **Found by** an independent test of the scenarios, by a model.
- **Symptom.** A subscriber or a compensation that writes through a callee was never early.
- **Cause.** Only the direct target of a `compensates` step was tested.
- **Fix.** Each operation at the end of a chain of calls from a subscriber or a compensation is tested, and may declare `early_inputs`. A caller that excludes early inputs ends the chain, and the callee's proof consumes that fact.
- **Test.** `tests/bugs/scenarios/early_input_behind_callee`.
