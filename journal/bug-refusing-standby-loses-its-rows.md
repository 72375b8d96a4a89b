# A standby that refuses damaged WAL loses its intact rows

- **Found by.** An independent test of the WAL relay, by a model.
- **Symptom.** One standby refused a record while the other was down. The other returned with an empty disk, cloned the leader with that
  record, and confirmed later commits. The refusing standby then counts as stalled, and discards the only intact rows after 30 s.
- **Cause.** Only the leader used a refusal, and only one of both standbys. By reading, two more paths had the same end: the stall
  discards data if the absent third node was last seen at the same position, and each new connection checked the record again, so one failed query let it pass.
- **Fix.** No node clones a leader while a standby refuses a record of its timeline. A refusing node discards its data only once the third node is beyond
  that record. A refusal holds without a second check, until the node restarts or follows another history.
- **Rejected without being built.** One refusal and a clean verification of that standby as proof against the leader: dead index entries from the leader
  fail that verification, as does a lost write of the standby.
- **Cost.** With a damaged leader and an empty disk, the store waits for `store recover`.
- **Test.** `test_empty_node_does_not_clone_a_leader_whose_wal_is_refused` in `tests/store/test_replicated_damage.py`, and
  `test_refusing_node_discards_its_data_only_if_the_third_has_accepted_the_record` in `tests/store/test_gate.py`
