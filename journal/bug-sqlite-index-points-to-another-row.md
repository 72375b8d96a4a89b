# A flipped row ID in a SQLite index changes another row and its copy

- **Found by.** An independent test of the SQLite store, by a model.
- **Symptom.** After one flipped bit, the expiry of uploads deleted a pinned blob, a token got another token's scopes, or
  one run got the update of another. The copy had the same change, so nothing could restore the row.
- **Cause.** SQLite does not test the condition again on a row that it finds through an index. The comparison with the copy
  counted the rows of an UPDATE or a DELETE, and the count was right. Upserts were not compared at all.
- **Fix.** Before an UPDATE, a DELETE or an upsert, each row that the index gives is read by its row ID, and must meet the condition.
  Otherwise the file is verified and built again first.
- **Rejected option.** Comparing the selected keys with those of the copy: a covering index answers that query without the table.
- **Cost.** One more query for each change, and up to three for each row of an upsert.
- **Test.** `test_index_entry_that_points_to_another_row_changes_no_row` in `tests/service/test_malformed_sqlite.py` flips the lowest bit
  of the row ID of every index entry. Seven of those flips changed the stored rows before the fix.
