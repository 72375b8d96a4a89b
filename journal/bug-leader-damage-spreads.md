# Zeros on a running leader reach the standbys (open)

- **Found by.** An independent test of the store's verification, by a model.
- **Symptom.** 16 blocks of `runs` were zeroed on the running leader, outside its buffers. After ten
  more submissions, 27 acknowledged runs were gone on all three nodes.
- **Cause.** PostgreSQL takes a page of zeros for a new one. The WAL record of the first insert tells
  the standbys to initialize their intact copy of it. The window is the pause between two verifications.
- **Options, none built.**
  - A trigger or a check before the commit is too late, since the record is replayed even after a rollback.
  - Comparing each index entry with its line pointer detects the loss only until the page has filled
    again. It also races with vacuum, and would mark all three nodes as damaged.
  - A standby that applies WAL later than one verification keeps the rows, but cannot vote in time.
  - A second copy of each run in another table, as `blob_copies` is for heads, would repair it.
- **Test.** `test_zeros_on_a_running_leader_do_not_reach_the_standbys` in `tests/store/test_damaged_disks.py`, an expected failure
