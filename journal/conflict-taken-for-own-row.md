# The loser of an insert took the winner's row for its own

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** After a conflict on a seat, the handler only tested that the row exists, so two customers were charged. Every obligation was proven.
- **Cause.** Any read of the table counted as a test of the claim.
- **Fix.** `unwritten_rows.py` reports an insert that stores its owner, if no step uses that column and the loser reaches all later work.
- **Test.** `duplicate_key_taken_for_own_bug` in `tests/bugs/lost_work/event_without_row`. The earlier code proves it.
