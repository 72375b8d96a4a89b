# A read that chooses between an update and its upsert

- **Found by.** An independent test of the checker, by a model.
- **Symptom.** The correct design was disproven, as a race and as lost work.
- **Cause.** The two statements have different labels, and the choice between them counts as a stale decision.
- **Fix.** A doubt turns both findings into unknowns that name the edit. A proof would need to replace the branch by the upsert, which changes the steps that traces name, and was not built.
- **Test.** `tests/bugs/false_alarms/false_alarm_read_then_upsert`.
