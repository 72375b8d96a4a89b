# A backup during a repair omits runs

- **Found by.** An independent test of the row copies, by a model.
- **Symptom.** A backup that began before a repair succeeded without the restored rows.
- **Cause.** Its snapshot saw neither these rows nor the new copy, and the repair had dropped the old copy.
- **Fix.** A transaction that finds a copy newer than its snapshot starts again. Locking all tables first
  would not help, since the lock itself can wait for a repair.
- **Test.** `test_backup_whose_snapshot_precedes_a_repair_has_the_lost_rows` in `tests/store/test_replicated_damage.py`
