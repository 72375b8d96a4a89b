# A flipped bit in `PG_VERSION` blocks a cold start (open)

Found by an independent test of cold starts, by a model.

**Symptom.** With 14 instead of 15 in the file, `store run` exits with 2: "the data needs PostgreSQL
14, which is not installed". A cold start waits for that node. No data is lost.

**Cause.** `NodeDirectory._read_data_version` accepts any number, and the file has no checksum.

**Options, not tried.** Treating an uninstalled version as damage would mark intact disks as
unusable after an accidental upgrade of PostgreSQL. A comparison with `base/*/PG_VERSION` could tell
the two cases apart.

**Test.** `test_directory_opens_with_a_flipped_bit_in_its_version` in
`tests/store/test_damaged_disks.py`, a strict expected failure.
