# `conform` ignores code that changes a table from elsewhere

- **Found by.** An independent test of `conform` and `import`.
- **Symptom.** A trigger of another table, a MySQL event and row-level security all exited with 0.
- **Cause.** Only the triggers of a modelled table were reported.
- **Fix.** Each is unverified, if its code or that of a routine which it names has the name of a modelled table.
- **Cost.** A name that is built at run time is still missed.
- **Test.** `tests/conformance/test_schema_drifts.py`
