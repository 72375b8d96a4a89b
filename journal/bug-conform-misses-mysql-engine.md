# `conform` misses a MySQL engine without transactions

- **Found by.** An independent test of `conform` and `import`.
- **Symptom.** `COMMENT='a' ENGINE=MyISAM` and `SET default_storage_engine` conformed.
- **Cause.** All options after a neutral one were skipped, and every `SET` was neutral.
- **Fix.** Every option is read, and another default engine is unverified.
- **Cost.** None known.
- **Test.** `tests/conformance/test_schema_drifts.py`
