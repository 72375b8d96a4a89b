# `conform` skips the clauses and spans that it does not know

- **Found by.** A reading of the trace reader, and an independent test of the connectors on PostgreSQL, MySQL and Redis.
- **Symptom.** Exit 0 for a literal or computed key, a debit in place of a credit, an increment through a subquery, a guard with a time window, a poller or a relay with a cursor, a relay that deletes the row of a failed publish, an acknowledgement outside its delivery, a swallowed error that rolls a transaction back, an isolation level that was reset, a writing function in `VALUES`, a query without its text, a guard on a replica, an unknown value of an enumeration, a retry without its key, and a truncated zstd file.
- **Cause.** Only the compared parts of a statement were kept. Neutral functions and settings were matched by prefix, so `make_payment` counted as `make_date` does. A relay was judged by its last publish.
- **Fix.** [Allowlists](conform-allowlists.md). A relay's marks are counted against its confirmed publishes. An error ends a transaction of PostgreSQL. A failed request below a call, followed by another, is a resend.
- **Cost.** A read with a further test, such as `deleted_at IS NULL`, needs `ignored_columns`. A derived key needs two inputs in the traces. 200,000 spans take 5.7 to 6.1 CPU-seconds in place of 4.2 to 4.6 (three runs each, alternately), and a million take 28 in place of 22 (one run each).
- **Test.** `tests/conformance/test_trace_clauses.py`, `test_truncated_file_is_bad_input`
