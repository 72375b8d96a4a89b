# `conform` credits an isolation level that the database ignores

- **Found by.** An independent test of `conform` and `import`.
- **Symptom.** `SET TRANSACTION` before `BEGIN`, or on another connection, counted as serializable on PostgreSQL.
- **Cause.** MySQL's rule was applied to both, and connections were ignored.
- **Fix.** Levels are kept for each connection, and only MySQL carries one to the next transaction.
- **Cost.** None known.
- **Test.** `tests/conformance/test_trace_drifts.py`
