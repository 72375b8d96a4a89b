# `retrycheck_otel` records transactions that do not exist, and misses others' ends

- **Found by.** An independent test of `conform` and `import`.
- **Symptom.** An SQLAlchemy engine in autocommit mode got `BEGIN`. `cursor.connection.commit()`, a chained `execute` and `stream` were not recorded.
- **Cause.** The engine's default level is the server's even in that mode, and the cursor handed out the driver's own objects.
- **Fix.** The driver's `autocommit` decides. The cursor returns the traced objects, and `copy` and `callproc` leave the attempt unverified.
- **Cost.** None known.
- **Test.** `test_helper_records_each_commit_and_write` in `tests/conformance/test_real_drivers.py`
