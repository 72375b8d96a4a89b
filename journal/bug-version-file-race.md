# Opening a node's directory fails while the node discards its data

- **Found by:** CI, once, in `test_writes_to_damaged_files_of_the_leader_lose_no_row[truncated tables]`.
- **Symptom:** `FileNotFoundError` for `PG_VERSION`.
- **Cause:** `NodeDirectory` tested that the file exists, and then read it. The damaged node removed it in between.
- **Fix:** It reads the file once, and takes a missing one for an empty disk.
- **Test:** `tests/store/test_discarded_data.py`.
