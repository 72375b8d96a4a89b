# Admin uses another directory

- **Found by.** An independent test of the service, by a model.
- **Symptom.** `admin revoke-token --data-dir COPY` revoked the token in the original.
- **Cause.** A stale `cluster.json` was believed.
- **Fix.** SQLite's path always follows from the directory. For PostgreSQL, the file counts only
  while a cluster holds the directory's lock.
- **Cost.** None.
- **Test.** `tests/service/test_local_cluster.py`
