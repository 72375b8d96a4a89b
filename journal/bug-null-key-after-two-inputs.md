# A key that is null after two inputs

- **Found by** an independent test of the scenarios, by a model.
- **Symptom.** A call whose key no step stores was proven idempotent. Once the later rows had stored nulls, the correct design was unknown.
- **Cause.** Two inputs did not reach the call, so each violation from later rows stood, also from a status and a `null` that never occur together.
- **Fix.** A narrow handler is searched with the estimated setup inputs first; always taking two exceeded 600 s for one case without reductions. That search refutes the violation only if it reaches every step.
- **Test.** `tests/bugs/scenarios/null_key_after_two_inputs`.
