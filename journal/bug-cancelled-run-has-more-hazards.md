# A cancelled run had a weakening that its complete run lacks

- **Found by.** The check of the promises under faults of the store, once in CI: `fault_is_no_regression`.
- **Symptom.** A cancelled pull request failed the gate because a step of an unedited peer "takes part in a fault between operations". The complete run of that model did not list that peer.
- **Cause.** The hazard steps of a report follow from its blockers. By the code, a check that ended early rests on every premise that it might need, so it can list more of them. The recorded pair was not reduced further.
- **Fix.** If a cancellation or a fault ended a check, new hazard steps make the comparison incomplete. Dropping them was rejected, since that could pass the gate.
- **Still open.** After a deadline they remain a weakening, because every edit of an unfinished base has that cause and could otherwise never be approved.
- **Test.** `tests/report/test_interrupted_hazards.py`
