# A promotion that always fails blocks a cold start

Found by an independent test of cold starts, by a model.

**Symptom.** With a truncated `pg_multixact/offsets/0000` on the newest disk, the store stays down
after a restart of all nodes. No data is lost.

**Cause.** PostgreSQL reads the file only at the end of recovery, so the inspection passes. Patroni
restarts PostgreSQL every 4 s, and `_detect_failed_bootstrap` needs 30 s without a PID file.

**Fix.** A crash between an authorized promotion and the leadership is a failed start, and the second
in a row marks the disk as damaged. Only PostgreSQL's log can tell such a crash from a kill, which must
not count (`bug-signal-in-replay-loses-runs.md`).

**Test.** `test_store_restarts_if_the_promotion_of_its_newest_disk_fails` in
`tests/store/test_damaged_disks.py`.
