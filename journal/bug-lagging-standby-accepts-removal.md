# A lagging standby accepts WAL that removes confirmed rows

- **Found by.** An independent test of the fix of `bug-zeros-in-both-copies-spread.md`, by a model.
- **Symptom.** One standby was down while a publication was confirmed, zeroed in both copies on the leader, and overwritten.
  The other standby refused that WAL, but the first accepted it in its catch-up. The project got 404.
- **Cause.** Three shortcuts took "the standby shows no row" for "the page has no row", although WAL that the standby had
  not replayed could commit one: if the replay had reached the current chunk, for a second after a query of a range, and while the replay was blocked.
- **Fix.** Only a commit makes a row visible. Each removal carries the LSN of the last transaction record before it, and a result
  without rows counts only if the replay had passed that LSN. That replaces all three shortcuts. One query still covers 128 pages between two commits.
- **Rejected without being built.** Tracking the last write of each block: it misses a replayed insert whose commit is not replayed.
- **Cost.** A reused page waits for the replay of the preceding commit, also in a catch-up, and for up to 30 s behind a conflicting query.
  In one run, an upload of 60 MiB into reused pages took 3.0 s, against 2.8 and 4.0 s into new pages. No request got 503.
- **What failed.** A test with `pg_wal_replay_pause` passed without the fix, since Patroni resumes the replay. It now uses a lock conflict.
- **Test.** `test_lagging_standby_refuses_the_removal_of_a_row_that_it_has_not_replayed` in `tests/store/test_replicated_damage.py`
