# A full or hung log held runs, and no backup freed it

- **Found by.** An independent test of the service, by a model. Two further tests found the backup and the hung disk.
- **Symptom.** 10 of 30 runs of a healthy server stayed `running` on the affected one, whose `/readyz` was 200. After a backup it deleted nothing.
- **Cause.** Claims and heartbeats need no record, but the end of a run does. The check failed at its checkpoint before it learnt of the backup, and the deletion first logged the heads.
- **Fix.** The recorder tracks failed and pending writes. Such a server claims nothing, releases its runs and is not ready, until a probe of the failed size succeeds. The check goes on without its checkpoint, the heads are logged after the deletion, and a copy no longer waits for space inside that loop.
- **Cost.** A hung disk is noticed after 15 s.
- **Test.** `tests/service/test_log_disks.py`
