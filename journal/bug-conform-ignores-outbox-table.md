# `conform` never compares the table of an outbox

- **Found by.** An independent test of `conform` and `import`.
- **Symptom.** An outbox that was `UNLOGGED`, dropped, or had a rule or a unique index on its topic conformed.
- **Cause.** Its name served only to shorten a note.
- **Fix.** It gets the tests of durability and triggers. A unique index is unverified, unless it has a generated column or is a primary key of the type `uuid`.
- **Cost.** An outbox whose table has another name needs its binding for `--sql` too.
- **Test.** `tests/conformance/test_schema_drifts.py`
