# A reply for an outdated value

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** A reply marked a larger cart as paid or a new account as verified, and an old timer released a new hold. All were proven.
- **Cause.** The deferred writes were compared only with the cell that the sender had read, and these replies write another column, or clear a stored field.
- **Fix.** `plan/hazards/outdated_replies.py`. Nothing declares that one column describes another, so the write that changes the value must show it: it resets the mark, or stops at it.
- **Test.** `tests/bugs/races/reply_for_outdated_value`.
