# `conform` accepts an index that merges keys or enforces nothing

- **Found by.** An independent test of `conform` and `import`.
- **Symptom.** `citext`, a case-insensitive collation, `NULLS NOT DISTINCT`, `DEFERRABLE`, an index `ON ONLY` and the defects of partitions conformed.
- **Cause.** The catalog discarded collations, those options, and the link from a partition to its parent.
- **Fix.** It keeps them. A comparison that may ignore case is unverified, as only the user knows whether two keys can differ in case alone.
- **Cost.** MySQL's default collation ignores case, so most MySQL schemas with a key of text need one `accept` for each such column.
- **Test.** `tests/conformance/test_schema_drifts.py`
