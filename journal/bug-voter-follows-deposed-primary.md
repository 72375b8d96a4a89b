# A voter follows the deposed primary again

- **Found by.** An independent test of the store under several stalls at once, by a model. `bug-stalled-leader-undoes-failover.md` names the sequence.
- **Symptom.** After its vote, a standby streamed from the old primary again. That primary could confirm commits which the
  candidate's promotion then erased.
- **Cause.** A vote was one observation of the voter's configuration, and nothing kept it true. A Patroni with an old view of the
  leader key could point the standby back, and `pg_stat_wal_receiver` omits a receiver that is still connecting.
- **Fix.** All WAL passes the voter's relay. It lists a stream among the upstreams first, then reads the leader key from etcd, and
  starts the stream only if the sender holds it. A stream is therefore either in the vote, or starts after the candidate took the key.
- **The same mistake elsewhere.** A standby reports the timeline that it replays. With its startup process stalled at a switch, it could
  vote for a candidate that lacked the later timeline's WAL on its disk. A vote now also compares the received LSN. This one was found by reading, and not reproduced.
- **Cost.** One read of etcd for each new stream. Without a quorum of etcd, no new stream starts.
- **Test.** `test_voter_does_not_follow_the_deposed_primary_again` in `tests/store/test_partial_faults.py`, which sets the upstream as a late Patroni would,
  and `test_each_condition_of_a_vote_is_required` in `tests/store/test_gate.py`
