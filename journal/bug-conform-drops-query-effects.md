# `conform` drops the effects of some queries

- **Found by.** An independent test of `conform` and `import`.
- **Symptom.** A writing function in a `SELECT ... FROM`, and a write to a user's table named `pg_*`, vanished from the attempt. A table of another schema conformed.
- **Cause.** A function counted only without `FROM`, a prefix marked system tables, and schemas were cut off.
- **Fix.** An unknown function in any `SELECT` is unverified, the system tables are listed, and a schema must agree with that of the bindings.
- **Cost.** A pure function of the user needs `ignore.functions`.
- **Test.** `tests/conformance/test_trace_drifts.py`
