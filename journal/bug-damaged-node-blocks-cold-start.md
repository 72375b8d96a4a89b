# Damaged node blocks cold start

- **Found by.** An independent test of the service, by a model.
- **Symptom.** Random bytes in `postgresql.base.conf` of the newest disk kept the store down.
- **Cause.** The inspection uses its own configuration, so the disk was selected again after each
  failure.
- **Fix.** Configuration files that PostgreSQL rejects are emptied at the start. Rewriting all of
  them would lose an operator's parameters. A node that fails to start twice counts as damaged.
- **Cost.** Three runs of `postgres -C` at each start.
- **Test.** `tests/store/test_damaged_disks.py`
