# The writes of a downgrade were never logged

- **Found by.** An independent test of the operator's procedures, by a model.
- **Symptom.** After the next upgrade and a rebuild, their runs answered 404. Runs of an earlier release also had no row in `run_index`, so a stale page could hide them.
- **Cause.** Rows without a record were assumed only while a server of an earlier release was seen running.
- **Fix.** Each start looks for the evidence itself: recent runs without a row in `run_index`, and publications without a `commit_id`. It indexes them, and the servers copy the store.
- **Cost.** A start reads the runs of two days and counts the publications.
- **Test.** `tests/service/test_upgrades.py`
