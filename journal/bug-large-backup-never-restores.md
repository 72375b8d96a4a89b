# A large backup never restores into PostgreSQL

- **Found by.** An independent test of the operator's tools, by a model.
- **Symptom.** The restore of a 2.2 GB backup exited 4 with "idle-in-transaction timeout".
- **Cause.** The fix for truncated backups reads the whole file first, within a transaction whose
  idle timeout is 5 s. A slow disk could also exceed it between two batches.
- **Fix.** A restore disables that timeout, and verifies the file before it locks the schema.
- **A second bug.** A test of this fix, by a model, showed that a paused restore kept its locks without
  limit. Once the file is verified, the timeout is now 30 s (`test_paused_restore_loses_its_locks`).
- **Test.** `test_restore_from_a_slow_disk_outlasts_the_idle_timeout` in `tests/service/test_storage.py`
