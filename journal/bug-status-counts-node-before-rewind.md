# `store status` exits with 0 before the former leader has rewound

- **Found by.** An independent test of rolling restarts, by a model.
- **Symptom.** After a failover, `store status` listed the former leader as a standby on the previous timeline, and exited with 0.
  The next restart of a node then left the leader without a standby.
- **Cause.** A node that Patroni demotes stays *caught up*, which means only that it may vote.
- **Fix.** `status` and `switchover` count a standby only if it has the leader's timeline, follows only the leader, and refuses no WAL.
- **Test.** `test_status_counts_only_the_standbys_that_follow_the_leader` in `tests/store/test_partial_faults.py`, and
  `test_standby_follows_only_on_the_timeline_of_the_leader` in `tests/store/test_gate.py`
