# `conform` accepts a session lock of another connection

- **Found by.** An independent test of `conform` and `import`.
- **Symptom.** Such a lock, or one keyed by `pg_backend_pid()`, conformed with `lifetime: session`.
- **Cause.** A lock's connection and a key that was no parameter were discarded.
- **Fix.** A write on another connection under the lock is unverified, and a generated key is a mismatch.
- **Cost.** None known.
- **Test.** `tests/conformance/test_trace_drifts.py`
