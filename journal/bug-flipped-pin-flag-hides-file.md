# A flipped bit in `blobs.is_pinned` hides an intact file

- **Found by.** An independent test that flipped bits in a SQLite store, by a model.
- **Symptom.** A run's files got 422 `damaged_data`, although the content and the row's copy were intact.
- **Cause.** A blob's digest covers only its content, and `get_blob_states` dropped a row with an invalid state.
- **Fix.** It reads the table's copy for a row whose state is invalid, or whose size is no integer.
- **Limit.** A flip that leaves another valid value is not detected.
- **Test.** `test_damaged_pin_flag_hides_no_blob` in `tests/service/test_malformed_sqlite.py`
