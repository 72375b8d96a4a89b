# A stalled leader undoes its failover

- **Found by.** An independent test under load and faults, by a model.
- **Symptom.** The leader's disk was frozen for 50 s. When it resumed, both other nodes rewound to its older
  timeline, and all 33 to 36 runs that the successor had confirmed got 404, in three of three runs.
- **Cause.** The successor's lease vanished, probably revoked by the stale etcd leader. The old Patroni was still in
  the cycle in which it owned the key, and its renewal creates an absent key without a test of the timeline.
  `can_discard_data` compared a node with the third node, and never with the leader.
- **Fix.** Three conditions, none with a timeout.
  1. The transaction that permits a promotion creates a fence for both other nodes. Patroni's writes of the leader key are
     nested in a transaction that requires the absence of its fence (`replicated/fences.py`), so etcd decides when it applies the write.
  2. That transaction requires the leader key that the candidate had before the vote, by its revision. The name alone would accept a key
     that the old primary has held in between.
  3. No node with intact data rewinds or clones while the leader has an earlier timeline.
- **Cost.** The fence wraps `Etcd3Client.call_rpc`, which is no public interface of Patroni. A promotion reads etcd once more, and each
  supervisor reads its fence locally in each poll. A node of an earlier release ignores its fence, so only the third condition applies to it.
- **Test.** `test_deposed_primary_cannot_take_the_key_that_its_successor_has_lost` in `tests/store/test_partial_faults.py`, and
  `test_data_is_never_discarded_for_that_of_an_earlier_timeline` in `tests/store/test_gate.py`

| Option | Why it was rejected, by reasoning |
|---|---|
| Only the third condition | A voter that lacks the new timeline could follow the old primary again, and confirm commits that the successor then overwrites |
| A test of the timeline before each write of the key | A stall can fall between the test and the write |
| Removing the old leader from etcd | Each paused leader would have to restart, and could not return while another node is down |

One sequence is not excluded, and was not reproduced. The key passes from a candidate to the old primary and back before the
vote, the voter's Patroni lags so far that it sees the second step only after its vote, and the old primary's Patroni stalls too.
