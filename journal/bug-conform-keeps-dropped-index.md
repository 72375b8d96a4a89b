# `conform` keeps an index that a migration has dropped

- **Found by.** An independent test of `conform` and `import`.
- **Symptom.** After eight sequences of migrations the catalog had a unique index that the database's dump lacked.
- **Cause.** Four rules by which PostgreSQL names or merges indexes were missing, and `DROP ... IF EXISTS` of an unknown name is valid. `INCLUDE`, `SET LOCAL search_path`, and what follows `OWNER TO` or `USING INDEX` were skipped.
- **Fix.** Each is applied. The tests build every case in PostgreSQL, and require the same findings for the migration and the dump.
- **Cost.** A further rule of naming can still hide a drop. A dump has no such risk.
- **Test.** `tests/conformance/test_schema_drifts.py`
