# One cut link stops the store

- **Found by.** An independent test under load and faults, by a model.
- **Symptom.** With only the link between the leader and one standby cut, no request succeeded for 13 s.
- **Cause.** That standby's etcd was the Raft leader, so the leader's Patroni could not renew its key.
- **Fix.** A standby whose etcd leads hands that leadership to the leader's etcd. Giving Patroni all
  three members was rejected, since it could then reach the etcd of another generation.
  `failsafe_mode` needs every member.
- **Cost.** Each failure of the leader now includes an election of etcd.
- **Test.** `tests/store/test_etcd_leadership.py`
