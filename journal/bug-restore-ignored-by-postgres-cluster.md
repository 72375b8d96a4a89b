# Restore ignored by postgres cluster

- **Found by.** An independent test of the service, by a model.
- **Symptom.** `cluster up --store postgres` started empty in a directory with a restored backup.
- **Cause.** The kind of store was read only from `settings.json`, which a restore does not write.
- **Fix.** A directory with `store.sqlite3` is a SQLite cluster, and the refusal gives the order
  that works. A restore also keeps the target's revocations, and refuses a file that ends before its
  checksum.
- **Cost.** A restore reads its file twice.
- **Test.** `tests/service/test_local_cluster.py`
