# `admin status` migrated the store of a running earlier release

- **Found by** an independent test of the clients and of upgrades, by a model.
- **Symptom.** After `admin status` of the new release, `admin backup` of 34d13c1 exited with 2,
  although no server had been upgraded. Scheduled backups would have stopped.
- **Cause.** `status`, `list-tokens`, `create-token` and `revoke-token` applied all migrations,
  because their queries named columns of the latest schema.
- **Fix.** They create the schema only in an empty store, and their queries work on schemas 1 to 3.
  A token with a scope or an expiry still migrates schema 1, which lacks those columns.
- **Rejected without a trial.** Refusing an earlier schema would block a revocation during an
  upgrade. A migration that is rolled back would lock the tables of the running servers.
- **Test.** `test_admin_keeps_the_schema_of_an_earlier_release` in
  `tests/service/test_released_store.py`, for both dialects and both earlier schemas.
