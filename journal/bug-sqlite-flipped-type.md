# A flipped bit turns a SQLite blob into text

- **Found by.** An independent test of the clients' record under faults, by a model.
- **Symptom.** A report got 500 for ever and backups failed, although the copy was intact. With a cached result, every run that needed it was unknown by `fault`.
- **Cause.** One bit of a record's header tells a blob from text of the same length, and `integrity_check` accepts both. The readers raised
  `TypeError` before they tested the checksum, and the repair of tables with checksums knew only zeros.
- **Fix.** Those tables have no text, so the repair takes the blob. A cached result of another type counts as corrupt, and is computed again.
  A backup omits it: an independent test of the fix, by a model, found that PostgreSQL refused to restore it.
- **Test.** `test_blob_that_a_flipped_bit_turns_into_text_is_restored` and `test_cached_result_of_another_type_is_corrupt` in `tests/service/test_malformed_sqlite.py`
