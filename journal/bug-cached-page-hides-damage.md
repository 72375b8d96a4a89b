# A cached page hides damage (open)

- **Found by.** An independent test of the store's verification, by a model.
- **Symptom.** A flipped bit on the running leader was not noticed in ten passes, and a new standby
  could not clone it, because `pg_basebackup` reads the files.
- **Cause.** The verification reads through the buffers, and keeps its pages there.
- **Option, not built.** `pg_read_binary_file` with `page_checksum` reads the files. After a power
  loss, however, a torn page stays on the disk until the replayed buffer is flushed, so all three nodes
  could count as damaged. It needs a checkpoint before the pass, or the list of dirty buffers.
- **Test.** `test_flipped_bit_behind_a_buffer_is_detected` in `tests/store/test_damaged_disks.py`, an expected failure
