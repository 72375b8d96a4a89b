# A callee compensated a call that was never applied

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** After a timeout, a saga credited a debit that had not happened, or freed the seat of another trip, and was proven. The correct callee with a tombstone was unknown, and its advice did not settle it.
- **Causes.** `compensates` was trusted even where both callees are in the model. The tombstone passed for a credit and a debit that share a ledger key.
- **Fix.** The dependency `undoes_own_work` (`plan/hazards/compensations.py`) reads the two callees, and only for a caller that compensates after a timeout. Two inserts are no opposite entries if they store different literals and one operation adds only after testing that column.
- **Options.** Exempting all inserts with different literals would prove a ledger row with `kind: credit` and `kind: debit` under one key, so the test of the column is required.
- **Tests.** `tests/bugs/lost_work/compensation_without_forward_step` and `tests/bugs/false_alarms/release_with_tombstone`.
