# A total that is reset after its payout

- **Found by.** An independent test of the verdicts, by a model. The designs are model-labelled.
- **Symptom.** A callee or a confirmation set a paid balance to 0, which erased a sale in between. It was proven free of races.
- **Cause.** The reset uses no value of the read, which is in another operation.
- **Fix.** `plan/hazards/consumed_values.py` relates work that has a total to a later blind reset of it.
- **Test.** `tests/bugs/races/balance_zeroed_after_snapshot`.
