# A value that is published after its lock

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** An older value overtakes a newer one and stays in a subscriber's copy, and race freedom was proven.
- **Cause.** Published projections left out each table that the publisher writes, and values that come from a field.
- **Fix.** Both count, unless the transaction of the publish writes the row.
- **Test.** `tests/bugs/races/publish_after_release`.
