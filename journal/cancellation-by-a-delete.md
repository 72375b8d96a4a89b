# A cancellation by a delete

- **Found by.** An independent test of the fixes, by a model. The design is model-labelled.
- **Symptom.** A cancellation deleted a paid order between the call of the carrier and the update to `shipped`. Every obligation was proven.
- **Cause.** `status_conflicts.py` took only an assignment of the status for a rival.
- **Fix.** A delete counts as a write of a status that no step tests for.
- **Test.** `tests/bugs/races/cancellation_by_delete`.
