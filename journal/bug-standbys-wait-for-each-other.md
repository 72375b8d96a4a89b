# After a failover, each standby waits for the other

- **Found by.** A rare failure of `test_leader_with_stalled_wal_senders_is_replaced`. An independent test of the operator's procedures found a deterministic trigger.
- **Symptom.** All three nodes ran with intact disks, and no commit was confirmed until an operator restarted a standby.
- **Cause.** The new leader was a recent clone, and lacked WAL that its voter needed. The voter was caught up, so it would clone only while *every* peer was ahead of it.
  The old leader had no position, because Patroni had stopped its PostgreSQL for a rewind, and that rewind waited until the voter was ahead of *it*.
- **Fix.** The extra condition protected an election, not data; `positions.can_discard_data` protects data, and orders the two standbys totally. A stalled voter now waits only for
  another *voter* that is stalled too, since those two replace the leader. It clones once the other standby has been unable to vote for 10 s, or has reached the position that the leader had at the stall's timeout.
- **Cost.** None measured. Commits still wait for the stall timeout of 30 s and the clone.
- **Tests.** `tests/store/test_stalled_standbys.py`. On the previous release, its first three cases each confirmed no commit in 120 s.

## Three more faults on the same path

| Fault | Cause | Fix |
|---|---|---|
| Both standbys cloned a leader with stalled WAL senders, if its replacement took over 30 s. That produced the recent clone of the rare failure | "The other standby keeps up" was tested as "is ahead of me", which one of two stalled standbys always satisfies | The other must reach a position that the leader had after the timeout |
| With the old leader dead, the voter's clone took the store down until that node returned | A clone restarted the whole node, and a new member of etcd needs both others | The node keeps its etcd and its generation while it clones. It has not restarted, so the gate's argument holds; it votes only after it has caught up again |
| The stall timeout doubled with each clone for the life of the process | Nothing reset it | It is reset when the node has caught up |

## Options that were not taken, by reasoning

| Option | Why not |
|---|---|
| No clone from a leader that a standby suspects | One standby that lacks WAL suspects the leader too, and would wait forever |
| A timeout on the wait of the rewind | It would discard data that may be the second copy of a commit |
| A clone fetches the WAL that the third node still needs | It removes the 30 s, but not the circular wait, which other causes of a stall reach too |

## The other waits on a peer

| Wait | Why it ends |
|---|---|
| A rewind, or the clone of an abandoned timeline, for the third node to be ahead | The node that is behind streams or clones, and no longer waits in turn |
| A clone for the leader's first full verification | That pass only reads. The repair, whose commit needs a standby, follows it |
| A clone of an empty node while the other standby refuses the leader's WAL | It does not, by design: the refusing node may have the only intact rows, and the log names `store recover` |
| A promotion for a vote | After 10 s, and after 60 s without a leader all three compare their disks |
