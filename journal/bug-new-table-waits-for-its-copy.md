# A new table waited minutes for its copy

- **Found by:** `test_writes_to_damaged_files_of_the_leader_lose_no_row`, which timed out once on a busy machine.
- **Symptom:** 120 s after a migration, the tables had no copies, and the log showed no attempt.
- **Cause, from the code:** Only a verification creates copies, and the pause after one is ten times its duration.
- **Fix:** During that pause, the leader looks for a table without a complete copy every 10 s, and then starts a pass.
- **Test:** `tests/store/test_new_tables.py`.
