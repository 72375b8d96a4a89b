# A flipped bit in `PG_VERSION` blocks a cold start

Found by an independent test of cold starts, by a model.

**Symptom.** With 14 instead of 15 in the file, `store run` exits with 2: "the data needs PostgreSQL
14, which is not installed". A cold start waits for that node. No data is lost.

**Cause.** `NodeDirectory._read_data_version` accepts any number, and the file has no checksum.

**Fix.** The majority of that file and its copies in `base/1` and `base/5` selects the programs.
PostgreSQL then rejects the data, and the node clones the leader.

**Rejected option.** Treating an uninstalled version as damage would mark intact disks as
unusable after an accidental upgrade of PostgreSQL.

**Test.** `test_directory_opens_with_a_flipped_bit_in_its_version` and
`test_store_restarts_with_a_damaged_file_on_its_newest_disk` in `tests/store/test_damaged_disks.py`.
