# `retrycheck_otel` records commits that failed, and omits some that happened

- **Found by.** An independent test of the connectors.
- **Symptom.** A handler swallowed a failed commit and acknowledged, and conformed. So did a transaction that PyMySQL's `begin()` or `autocommit(True)` split, and an `executemany` that credited twice.
- **Cause.** psycopg sets a block's status, and SQLAlchemy sends its event, before the commit. The helper kept its own idea of whether a transaction was open.
- **Fix.** The span of a commit surrounds the driver's call. Implicit commits, `close()` and each row of `executemany` are recorded, and methods that bypass the cursor leave the attempt unverified.
- **Cost.** One span for each row of a batch.
- **Test.** `tests/conformance/test_real_drivers.py`
