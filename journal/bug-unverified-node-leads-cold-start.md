# Unverified node leads a cold start

- **Found by.** An independent test of the store's verification, by a model.
- **Symptom.** With block 0 of `pg_namespace` or `pg_operator` zeroed on the newest disk, the store
  stayed down after a cold start, and the two intact nodes cloned the damaged one.
- **Cause.** Only a list of SQLSTATEs counted as damage. A damaged catalog gives errors such as
  "operator does not exist", so the verification was "not finished", and the gate took that for intact.
- **Fix.** Every repeated error is damage, except the transient classes. A disk that three passes of
  the inspection cannot read counts as damaged. 194 blocks of the catalogs and the store's tables
  were then zeroed in turn. With the first change alone, three gave no result (`PANIC` at the
  connection, and `pg_opclass`), and `pg_extension` passed, since the comparison with the indexes
  took its extensions to be absent. All four are now detected. Zeros in the four unindexed tables of
  `information_schema` still pass; nothing reads those.
- **Cost.** A node that is out of memory at its start clones the leader needlessly.
- **Test.** `test_store_restarts_with_a_damaged_file_on_its_newest_disk` in `tests/store/test_damaged_disks.py`
