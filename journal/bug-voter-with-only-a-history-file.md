# The store waits for a dead candidate whose voter has only its history file

- **Found by** the design of [abandoned promotions](abandoned-promotion.md), which left it as an expected failure.
- **Symptom.** A candidate was promoted and died just after its voter had fetched the new timeline's history. The two other nodes ran, and got no leader until the candidate returned.
- **Cause.** A PostgreSQL that has read the file follows no other successor of its timeline, and would be promoted as a child of the dead one. So the voter could not agree to skip that number.
- **Options.** The earlier entry took a deletion to be safe only after the fence has moved, which needs a new field in the status and a second phase. The danger is narrower: WAL of that timeline must not arrive between the check and the deletion, since PostgreSQL would then ignore a commit that it has confirmed. All WAL passes the supervisor's relay, so a local step is enough.
- **Fix.** With no leader, a fence and no open stream, the voter refuses new streams, and reads its state again. If it has replayed all its WAL on the old timeline, it deletes the file and stops PostgreSQL, which Patroni restarts. It reports no database meanwhile. It is then a node that never saw the promotion, and the existing rule applies.
- **Cost.** One restart of a standby's PostgreSQL. The protocol is unchanged.
- **Not fixed.** If a new leader fails before the restarted old one has caught up, the store still waits. That node cannot tell whether its disk is old, and `test_node_that_joined_but_has_not_caught_up_does_not_vote` has the commits that its vote would lose.
- **Test.** `test_store_gets_a_leader_if_the_voter_has_only_the_history_of_a_dead_candidate`, which now also checks each confirmed write after the candidate's return and another failover.
