# An idle store deposes its leader

- **Found by.** An independent test under load and faults, by a model.
- **Symptom.** Without a running server, a healthy store deposed four leaders in 120 s.
- **Cause.** Each verification of the data opened a session, which a standby takes for a server that
  looks for the leader.
- **Fix.** The verification keeps its connection. Subtracting its sessions was rejected: PostgreSQL
  publishes the count later, and resets it after a crash. A repeat of the test showed that the first
  session of each standby still deposed one leader, so a standby now needs two attempts.
- **Test.** `test_verification_does_not_look_like_a_server` in `tests/store/test_damaged_disks.py`
