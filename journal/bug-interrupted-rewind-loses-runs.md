# An interrupted rewind loses runs

- **Found by.** An independent test under load and faults, by a model.
- **Symptom.** C lagged, B was promoted, and crashed while the old leader A was rewinding. A discarded its
  data, B returned with an old disk, and five confirmed runs got 404.
- **Cause.** A rewind or a clone gave up the second copy of confirmed commits.
- **Fix.** Both wait until the third node has a later position (`replicated/positions.py`). Requiring the leader's
  timeline instead would deadlock two nodes that both need a rewind. The leader's record stands in for
  a third node that is down. The test then showed a second bug: A had fetched the history of B's timeline,
  so PostgreSQL refused to start it as the newest disk. The inspection now removes later histories.
- **Cost.** An old leader returns only after the third node has passed the fork.
- **Test.** `test_old_leader_keeps_its_data_until_the_third_node_has_its_commits` in `tests/store/test_failover.py`
