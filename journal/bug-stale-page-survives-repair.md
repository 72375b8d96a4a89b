# One stale page undoes a confirmed write on all three nodes

- **Found by.** An independent test under load and faults, by a model.
- **Symptom.** A block of `projects` on a stopped node got its earlier version, with a valid checksum. The node caught up, and once it led, the project
  was back at version 1 on every node. With `tokens`, a revoked token worked again.
- **Cause.** Only the leader compared a table with its copy, and its repair believed the table.
- **Fix.** Each standby and each inspection compares them too. A node that differs requests a repair, catches up only once it agrees, and
  is damaged if the repair does not help. A cold start prefers two disks that agree with their copies. A repair keeps the version of a row with the later commit timestamp.
- **A second find.** An independent test of that fix, by a model, lost a write on the running leader whose later versions were on another page. Both were visible, and each
  repair failed in `REINDEX`. A repair now first deletes all but the latest version of each key (`test_lost_write_that_duplicates_a_row_is_repaired`). After a failure it vacuums, since a dead long value blocks that deletion.
  A long value that both versions share takes a second repair, and a read of it fails between the vacuum and that repair.
- **A third find,** by the same test. A publication between the lost write and the next pass built on the stale head, and the trigger overwrote the later copy.
  The trigger now refuses to change a row that differs from its copy (`test_write_does_not_build_on_a_lost_write`). A leader replaces the functions of an earlier release after its first pass.
- **Cost.** A standby's pass reads each table and its copy once more.
- **Open.** Until the next pass, the running leader can serve the earlier version of a row. If a running node loses the write of a deletion and leads before its next pass, or leads already, the repair keeps the row: a row that only the table has
  looks like one that the copy has lost. Asking the standbys does not settle it, since the image of a page that a read has changed carries the stale page to them. That option was not built.
- **Test.** `test_lost_write_on_a_stopped_node_is_not_believed` and `test_repair_keeps_the_later_of_two_versions_of_a_row` in `tests/store/test_replicated_damage.py`
