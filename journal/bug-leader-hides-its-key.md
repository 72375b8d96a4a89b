# A partly cut or very slow leader is not replaced

- **Found by.** An independent test under load and faults, by a model.
- **Symptom.** Every submission got 503 for 150 s if the leader was cut from the servers and one standby, or had a latency of 0.8 s each way.
- **Cause.** etcd's leadership is on the leader, so such a standby cannot read the leader key, and it suspected nobody without the key.
  The leader also resigned only if it had the statuses of both standbys, each within 2 s.
- **Fix.** A standby judges the last leader that it knew. Without the key, it does so only while its own etcd replies and the other standby
  replies within 0.5 s, so a busy machine accuses nobody. One standby reports the suspicion of both, and a second task reads
  the statuses with a timeout of 60 s (`replicated/resignation.py`). The standbys delete the key of a leader that waits at the gate.
- **A wrong guess.** The first version judged only a primary. Patroni gives each request to etcd about 1 s, so a slow leader can demote itself while its etcd still leads.
- **Measured.** In one run each, at a load average of about 35 on 32 cores, the leader restarted 14, 14, 12 and 25 s after the start of latencies of 0.4, 0.8, 1.1 and 3.2 s.
  After the cut it took 25 s, of which 15 s were the test client's timeout.
- **Cost.** Two more status requests a second from each node. The tests need root, for network namespaces. Proxies that
  looked up the process of each connection instead took 0.15 s for each, which stopped the store.
- **Test.** The first two tests of `tests/store/test_partial_faults.py`
