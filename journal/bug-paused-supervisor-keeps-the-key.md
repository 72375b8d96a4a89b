# A leader whose supervisor alone pauses is never replaced

- **Found by.** An independent test of the service under faults.
- **Symptom.** With only the leader's `store run` processes paused, submissions stalled for 84 of 90 s.
- **Cause.** The standbys deleted the leader key, and the leader's Patroni took it again at once. Only the paused supervisor could resign. Each round detached the standbys.
- **Fix.** The transaction that deletes the key also fences the leader, with the timeline 0. The leader's supervisor deletes that fence once a standby stops suspecting it.
  Each Patroni leaves a node with such a fence out of its comparison of positions: a demoted primary is ahead by its last checkpoint, and the standbys would defer to it forever.
- **Cost.** A leader that resumes between its deposition and the election may now demote itself, where it used to continue. An election reads two more keys from the local etcd.
  The filter wraps `Ha.fetch_nodes_statuses`, which is no public interface of Patroni.
- **Test.** `test_leader_whose_supervisor_alone_is_paused_is_replaced` in `tests/store/test_partial_faults.py`. The previous release elected nobody in 120 s.

| Option | Why it was rejected, by reasoning |
|---|---|
| An ordinary fence | Only a later timeline lifts it. If the election then failed, the old leader could never lead again, although it is ahead |
| Patroni exits when it is fenced | The node would restart and lose its vote, which the store needs if the candidate dies |
| Patroni polls its own supervisor | It misses a supervisor that runs, but that the standbys cannot reach |
