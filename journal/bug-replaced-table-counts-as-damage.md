# A table that is replaced during a verification counts as damage

- **Found by.** A load with DDL, by a model, in the search for the cause of `bug-relay-stops-both-standbys.md`.
- **Symptom.** With tables created, dropped and rewritten for 150 s, intact nodes logged `the data is damaged: relation "pg_toast..." does not exist`
  and restarted. In one of two runs all three did, and no commit was confirmed for 105 s.
- **Cause.** A pass lists the relations once, and any error counted on its second attempt. A series of repairs, a migration or `VACUUM FULL` replaces a file during both.
- **Fix.** After an error, the pass lists the relations again. The error counts only if that relation still has the same name and file.
- **Test.** `test_table_that_is_replaced_during_each_pass_is_not_damage` in `tests/store/test_damaged_disks.py`
