# A verification never finishes

- **Found by.** An independent test under load and faults, and a test of the row copies, both by a model.
- **Symptom.** In a store of 3 GB under load, a clone never caught up. After a crash of all nodes while a
  table was locked, as in a migration, the store never started.
- **Cause.** The replay of a vacuum cancelled each statement after 30 s. A standby without a primary keeps the
  locks of an unfinished transaction.
- **Fix.** `hot_standby_feedback`. The inspection skips a locked table, which the next pass reads.
- **Cost.** A standby that is down delays the leader's vacuum until its slot is dropped.
- **Test.** `test_vacuum_does_not_cancel_a_long_statement_on_a_standby` and
  `test_store_restarts_after_a_crash_while_a_table_is_locked` in `tests/store/test_damaged_disks.py`
