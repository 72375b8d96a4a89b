# A cached page hides damage

- **Found by.** An independent test of the store's verification, by a model.
- **Symptom.** A flipped bit on the running leader was not noticed in ten passes, and a new standby
  could not clone it, because `pg_basebackup` reads the files.
- **Cause.** The verification reads through the buffers, and keeps its pages there.
- **Fix.** `pg_read_binary_file` with `page_checksum` reads the files. After a power loss, a torn page
  stays on the disk until the replayed buffer is flushed, so an invalid page counts only if its buffer
  has not changed since the last checkpoint. A forced checkpoint would not work on a standby.
  `pg_basebackup` no longer verifies checksums, because a flipped bit in a template database, which no
  pass reads, also failed every clone.
- **Test.** `test_flipped_bit_behind_a_buffer_is_detected` in `tests/store/test_damaged_disks.py`
