# One damaged block of SQLite's WAL undoes confirmed writes

- **Found by.** An independent test of the clients' record under faults, by a model.
- **Symptom.** After a SIGKILL and one zeroed block or flipped bit in `STORE-wal`, 5 of 5 confirmed runs got 404, a project was gone and a
  revoked token worked. Nothing was logged, and a backup succeeded.
- **Cause.** SQLite's recovery takes the first frame with a wrong checksum for the end of the WAL. The tables and their copies go back together.
- **Fix.** `sqlite_wal_copy.py` appends each commit's frames to a second file, and flushes it, before the write is confirmed. Before a
  connection opens, the two files are compared, and the frame with the valid checksum wins. A copy with another valid header belongs to an
  earlier WAL, and is ignored, so a server of an earlier release can share the store.
- **Rejected options.** Refusing to start loses the commits all the same. A passive checkpoint after each commit is worse: recovery would lay the
  frames before the damage over newer pages. A truncating one waits for every reader, such as a backup.
- **Faults of the first version,** which an independent test of the fix found, by a model. It copied the frames of a writer that was killed in
  its fsync, and then no later commit: the last copied commit is now compared again, and each new one must continue the checksum. It also ignored
  the copy if the WAL was all zeros, shorter than its header, or had the header of the previous WAL.
- **A running server.** The test of the clients' record also zeroed a block of the live WAL. It spanned the newest pages of a table and of its copy, and a
  checkpoint moved both into the database. The store now runs its own checkpoints, after the comparison, which takes at most a tenth of the writer's time.
  A test of that change found two ways in which no checkpoint ran any more: a full disk, which failed the copy, and a damaged header. The first now
  moves the commit into the database, and the second starts a repair.
- **Limits.** A WAL that is deleted or empty looks like a clean shutdown or a truncating checkpoint of another program, after which the copy would
  lay old pages over newer ones. A counter of commits in the database could tell them apart, at the cost of a further page in each commit; not built. The commits of an earlier release are copied with the next write of this one.
- **Cost.** Each write transaction writes its pages twice, and has a second flush.
- **Test.** `tests/service/test_sqlite_wal_copy.py`
- **Later.** [The acknowledgement log](acknowledgement-log.md) has replaced SQLite's copies and the functions for lost rows. Commit 771f902 has their code.
