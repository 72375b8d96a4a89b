# Damage to a file that PostgreSQL reads once

- **Found by.** An independent test under load and faults, by a model.
- **Symptom.** A flipped bit in a running standby's timeline history reached all nodes with its promotion, and the
  store stayed down. With one in the leader's `pg_filenode.map`, no server could connect, while `store status` exited 0.
- **Cause.** The verification read only relations, through a connection that it kept.
- **Fix.** The supervisor compares the history with its earlier content. Each pass also connects as a WAL
  sender, which does not count as a server's session (`bug-idle-store-deposes-leader.md`).
- **Test.** `test_running_standby_replaces_a_damaged_file_that_it_has_read_before` in `tests/store/test_damaged_disks.py`
