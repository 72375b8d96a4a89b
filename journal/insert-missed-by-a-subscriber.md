# An insert that a subscriber misses

- **Found by.** An independent test of the verdicts, by a model. The designs are model-labelled.
- **Symptom.** A sale joined a batch after its sum was paid, and an address survived an erasure. It was proven free of races.
- **Cause.** `skews.py` needed the change of the parent and the miss of the child in one operation.
- **Fix.** The change is followed to the subscribers and pollers that sum up or delete the children.
- **Test.** `tests/bugs/races/insert_missed_by_subscriber`.
- **Open.** `session_after_password_change_bug.yaml`, where both writes of the child are updates in callees of another service. No fix was tried.
