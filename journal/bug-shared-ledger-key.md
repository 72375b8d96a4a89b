# A capture and a refund with one ledger key

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** The refund takes the capture's row for its own, and was proven recoverable. Two designs that were reported with it are no longer proven: a dedup row that a peer deletes, and one inbox row inside a loop.
- **Cause.** A row with data, or with different literals, counted as a claim that the first input is meant to win.
- **Fix.** Two operations that move an amount in opposite directions are rivals in the serial runs.
- **Test.** `tests/bugs/lost_work/shared_ledger_key`.
