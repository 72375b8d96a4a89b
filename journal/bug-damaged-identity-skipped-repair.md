# A damaged identity skipped a repair

- **Found by.** A review of the code, by a model.
- **Symptom.** With the row of the identity damaged too, a scrub restored nothing and counted as complete. The merge of a backup could undo a reset.
- **Cause.** A repair returned 0 without its identity, and two other merges did not check it.
- **Fix.** Every merge verifies the identity, and fails without it, so that it is repeated after the next check.
- **Cost.** None.
- **Test.** `tests/service/test_restored_store.py`
