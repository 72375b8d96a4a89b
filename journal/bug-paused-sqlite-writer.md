# A paused SQLite writer blocks the others (open)

- **Found by.** A review of the documents, by a model (K46).
- **Cause.** The kernel releases SQLite's write lock only when its process ends.
- **Options, none built.** Shorter transactions only narrow the window, since a commit needs the lock.
  A waiter could kill a stopped holder, but that may be an operator's suspended `admin restore`. A
  writer process that others may kill needs a round trip for each statement. A second writer beside the
  lock corrupts the file when the first resumes.
- **Test.** `test_writer_that_is_paused_in_its_transaction_does_not_block_another` in
  `tests/service/test_sqlite.py`, an expected failure
