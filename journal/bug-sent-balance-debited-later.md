# A balance that is sent, and debited later

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** Two payouts each sent the whole balance, and were proven free of races.
- **Cause.** A second input needed a test of the cell, and a lost update a write that sets it.
- **Fix.** A later decrement by an amount that stems from the row is a race, unless a sent cell is claimed.
- **Test.** `tests/bugs/races/sent_balance_debited_later`.
