# A column named `engine` makes `conform` read PostgreSQL as MySQL

- **Found by.** An independent test of `conform` and `import`.
- **Symptom.** An index that PostgreSQL drops stayed in the catalog, and a correct dump failed.
- **Cause.** The markers were searched in raw text, with comments and rows.
- **Fix.** They are searched without comments, strings, bodies and rows, and only in the definition of a table. The summary names the dialect.
- **Cost.** None known.
- **Test.** `tests/conformance/test_schema_drifts.py`
