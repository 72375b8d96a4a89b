# Zeros reach the standbys through a repair or a rewrite

- **Found by.** The author of the WAL relay, a model, as its limit, and an independent test of the relay, by a model, for the rewrite.
- **Symptom.** With `tokens` and its copy zeroed on the running leader, a repair, `VACUUM FULL` or an insert under an exclusive lock removed the rows on all three nodes.
- **Cause.** A standby cannot read a table whose exclusive lock it has replayed, so each record passed. A rewrite also has no record that
  names the lost rows: it writes a new file without them, and its commit drops the old one.
- **Fix.** Before a lock's record, the relay lists the blocks with visible rows (`table_locks.py`). That list decides until the transaction ends. Before a commit that drops files, the relay reads
  the header of each such block in the leader's old file, which exists until a standby confirms the commit. If one is zeros even after a checkpoint, it refuses.
  A repair now commits synchronously for that reason.
- **The same mistake elsewhere.** A record also passed after three failed connections to the standby. The stream now ends and starts again,
  unless only further WAL lets PostgreSQL accept a connection.
- **A stall that a load with `VACUUM FULL` showed.** While an index or a catalog was locked, each reused page waited for a lock timeout, and commits for 12 s.
  Now only the first page of a table does (`test_locked_index_delays_only_the_first_reused_page`).
- **Rejected without being built.** Reading the standby's file, which lacks the pages in its buffers. Counting the rows of the new file, which cannot tell a rewrite from `TRUNCATE`.
- **Cost.** All commits wait while a standby lists the blocks of a locked table, for at most 5 s a query. A larger table passes unchecked.
- **Changed test.** Two tests used an exclusive lock to bring damage to every node. They now lock a catalog first.
- **Test.** `test_zeros_in_both_copies_of_a_locked_table_do_not_reach_the_standbys` in `tests/store/test_replicated_damage.py`, and
  `test_rewrites_of_intact_tables_reach_the_standbys` and `test_unanswered_check_passes_no_record` in `tests/store/test_wal_relay.py`
