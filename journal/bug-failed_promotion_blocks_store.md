# A promotion that always fails blocks a cold start (open)

Found by an independent test of cold starts, by a model.

**Symptom.** With a truncated `pg_multixact/offsets/0000` on the newest disk, the store stays down
after a restart of all nodes. No data is lost.

**Cause.** PostgreSQL reads the file only at the end of recovery, so the inspection passes. Patroni
restarts PostgreSQL every 4 s, and `_detect_failed_bootstrap` needs 30 s without a PID file.

**Option, not tried.** Count an exit after an authorized promotion as a failed start. The supervisor
would have to tell such an exit from a kill. Otherwise kills would mark the intact newest disk as
damaged, which can lose data (`bug-crash_in_inspection_loses_runs.md`).

**Test.** `test_store_restarts_if_the_promotion_of_its_newest_disk_fails` in
`tests/store/test_damaged_disks.py`, a strict expected failure.
