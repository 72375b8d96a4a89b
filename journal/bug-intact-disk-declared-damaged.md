# Another node's crash makes an intact disk count as damaged

- **Found by.** An independent test under load and faults, by a model.
- **Symptom.** C crashed at two cold starts, the newest disk was erased, and confirmed runs got 404. A
  node with a full disk likewise kept the store down.
- **Cause.** A new etcd cluster claims version 3.0 until all members have replied. Patroni then selects
  an API that does not exist, and exits. Two such exits counted as damage.
- **Fix.** Patroni starts only once the cluster has its version. A member that is absent for 10 s is removed,
  and joins later. A failed start counts only while etcd has a quorum, and Patroni is not paused.
- **Test.** `test_node_that_dies_in_a_cold_start_stops_neither_of_the_others` in `tests/store/test_cold_start.py`,
  and `test_paused_patroni_is_no_failed_start` in `tests/store/test_interrupted_cold_start.py`
