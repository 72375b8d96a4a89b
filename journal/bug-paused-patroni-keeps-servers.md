# A deposed primary keeps the servers

- **Found by.** An independent test under load and faults, by a model.
- **Symptom.** With only the leader's Patroni paused, or the children of its postmaster, a successor was elected, but every submission got 503.
- **Cause.** Only Patroni demoted a primary, and a server connected to the first primary of its URL after each timeout.
- **Fix.** A primary restarts once it has seen a primary with a later timeline in five polls. That task does not wait for the local PostgreSQL.
  A server tries the host of its latest timeout last, and all its sessions move to the host of the newest connection (`storage/postgres_hosts.py`).
  That also covers a paused supervisor, and a managed PostgreSQL.
- **Rejected.** One order for each session would cost a timeout in each. A restart while the third node is down would leave the node unable to join.
- **Test.** `test_deposed_primary_with_paused_processes_returns_as_a_standby` in `tests/store/test_partial_faults.py`, and
  `test_one_timeout_moves_all_pools_from_a_deposed_primary_to_its_successor` in `tests/service/test_replication.py`
