# An event announced a row that was not written

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** A sign-up whose insert met the row of another input still published its own identifier.
- **Cause.** The baseline publishes it too, so no total lacked anything.
- **Fix.** `unwritten_rows.py` reports a message with a value of the only insert, if it does not depend on the conflict.
- **Test.** `tests/bugs/lost_work/event_without_row`. The earlier code proves the new faulty models.
