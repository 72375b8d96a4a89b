# A hung WAL receiver stops all commits while the third node is lost

- **Found by** one trial of a test of the store.
- **Symptom.** With one node dead, the WAL receiver of the other standby hung, and commits stopped.
- **Cause.** The receiver enforces its own timeout. The only other remedy for a stall was a clone, which a node refuses while it may hold the second copy of a commit.
- **Fix.** If the third node is silent, the standby lags, and its receiver has had no context switch for 45 s, the supervisor kills that process. PostgreSQL then restarts with its data, so the node keeps its vote. A process that waits for a disk is left alone, since no signal would end it.
- **Options.** `pg_stat_wal_receiver` would need a lock that the hung process can hold. A timeout of 20 s would be enough for a receiver, but a node that restarts is also silent, and its return ends the wait without a restart.
- **Cost.** Commits still wait for 45 s.
- **Test.** `test_commits_resume_if_the_wal_receiver_of_the_only_standby_hangs`
