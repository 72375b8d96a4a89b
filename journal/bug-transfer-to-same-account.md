# A transfer to the same account

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** Two reads and two writes create money if both keys are equal, and all requirements were proven. The invariant `balance >= 0` does hold.
- **Cause.** Only another input could outdate a read, and the baseline has the same loss.
- **Fix.** `plan/hazards/aliased_rows.py`.
- **Test.** `tests/bugs/races/transfer_to_same_account`.
