# `conform` skips a forward migration

- **Found by.** An independent test of `conform` and `import`.
- **Symptom.** `V2__unique_order_rollback.sql` dropped a unique index, and was skipped for its name. So were migrations in Java. The undo parts of three tools were applied.
- **Cause.** A suffix alone marked a file as an undo, and files in other languages were not listed.
- **Fix.** A versioned file of Flyway is never an undo, and `NAME_down.sql` is one only beside its forward file. A versioned file that is not SQL is unverified, and a note lists the skipped files.
- **Cost.** A directory with migrations in another language exits with 3. Compare its dump.
- **Test.** `tests/conformance/test_schema_drifts.py`
