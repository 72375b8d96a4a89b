# `conform` accepts statements with indirect effects

- **Found by.** An independent test of `conform`, with 47 new drifts after the first fixes. 19 exited with 0.
- **Symptom.** The comment `-- Down migration is not possible.` hid the rest of a migration; the support for node-pg-migrate had introduced that. A relay deleted rows that it had not published. Only the first row of `VALUES` was read. A function that drops an index, `CASCADE`, a temporary table of the same name, and `synchronous_commit = off` all counted as neutral.
- **Cause.** The lists of neutral statements were by verb, and a verb does not bound the effect.
- **Fix.** A marker in prose must be the whole line, and a file of Flyway has no undo part. Every file of a directory that is neither SQL nor descriptive is unverified, whatever its name. The statements above are unverified. Each row of an insert is an event. A relay's mark must select rows by key, after a publish.
- **Left.** A literal key cannot be told from an interpolated parameter, so it shows only if two inputs differ in that field. A key column that is `GENERATED ALWAYS` from another conforms; the database rejects each insert into it. A table's name in a comment of an unrelated trigger function is a false alarm.
- **Cost.** A file such as `embed.go` in a directory of migrations needs an `accept`.
- **Test.** `tests/conformance/test_schema_drifts.py`, `tests/conformance/test_trace_drifts.py`
