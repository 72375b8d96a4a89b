# A running server believes zeros within a page of SQLite

- **Found by.** An independent test of the store, by a model.
- **Symptom.** After one sector of an index became zeros, a retry made a second run, and other sectors gave 404, 500 or
  short listings. A cleared bit in the cell count of `schema_migrations` repeated a migration. Two more cases came from reading:
  a first publication replaced a hidden head, and a file that was truncated to nothing became an empty store.
- **Cause.** Pages have no checksums, and `integrity_check` ran only at a start and before a backup.
- **Fix.** Each `SELECT` also runs on the copies, which now have the same indexes, and each `UPDATE` and `DELETE` first counts
  its rows in both (`sqlite_comparison.py`). A difference causes a check and a rebuild, and the transaction runs again.
  Zeros within a value leave the structure valid, so a value whose bits are a subset of its twin's, by two bits or more, is replaced.
  For any other difference between valid tables, the row's checksum decides as before, and that query is not compared for 10 minutes.
  That was wrong for values without a checksum: see `bug-sqlite-believes-flipped-value.md`.
  An empty file beside `STORE-lock` is refused. Each error that the copies cannot repair names `admin restore`.
- **Rejected options.** A periodic `integrity_check` leaves a window that grows with the file. SQLite's checksum VFS is not in
  Python's module, and earlier releases would not maintain its checksums.
- **Numbers.** In the 516 tests of `tests/service`, no query differed outside the tests of damage.
- **Cost.** Medians of three alternating runs, at a load of 40 on 32 cores: one run's transactions took 6.4, 14.1 and 13.5 ms against
  5.4, 7.0 and 10.5 before.
- **Open.** The header, the schema's pages and a truncation still need a backup. A second copy of the schema beside the file would
  have to follow each rebuild, and each migration of another release, atomically; it was not built. A truncation removes
  both copies of the newest rows.
- **Test.** `test_zeros_in_any_sector_of_a_table_or_an_index_change_no_reply` and the tests after it in
  `tests/service/test_malformed_sqlite.py`
- **Later.** [The acknowledgement log](acknowledgement-log.md) has replaced SQLite's copies and the functions for lost rows. Commit 771f902 has their code.
