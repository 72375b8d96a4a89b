# A leader with stalled WAL senders is never replaced

- **Found by.** An independent test under load and faults, by a model.
- **Symptom.** With both WAL senders paused, nothing was confirmed, and no failover followed.
- **Cause.** They keep their slots, so no standby can connect again, and the leader still replies.
- **Fix.** A standby that is behind for 20 s without progress finds the leader unfit.
- **Test.** `test_leader_with_stalled_wal_senders_is_replaced` in `tests/store/test_unfit_leader.py`
