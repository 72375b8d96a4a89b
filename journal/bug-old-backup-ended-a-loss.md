# A backup without counts ended a reported loss

- **Found by.** An independent test of the operator's procedures, by a model.
- **Symptom.** During an upgrade, the restore of any backup of 0.1.0, even of another store, ended `data_lost`. A confirmed run then answered 404.
- **Cause.** The merge marked all rows of the earlier release as recovered.
- **Fix.** Such a backup must share a token with the store, and raises no count.
- **Cost.** The repair ends with `accept-loss`, even if the backup was complete.
- **Test.** `tests/service/test_upgrades.py`
