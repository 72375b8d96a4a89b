# An abandoned promotion tied with the current one, and won the cold start

- **Found by** a model's review of the fix for abandoned timelines, then shown on real processes.
- **Symptom.** A is promoted in two interrupted cold starts. With A's disk away, B is promoted from
  the same timeline, and confirms a commit with A's clone. All nodes die before B's supervisor has
  seen that standby. A returns with its former disk and leads, and the commit is gone.
- **Cause.** A commit is confirmed before the supervisor clears `base_timeline`. Both disks ranked as
  the end of that timeline, and the higher position decided. The test widens this interval, normally
  one poll, by pausing the supervisor.
- **Fix.** Each generation has an epoch, which a node makes durable before it starts etcd. A
  promotion needs a quorum of etcd, so two disks have its epoch, and the next generation gets a
  higher one even if one of them is away. The epoch decides such a tie.
- **Cost.** One file, and two flushes at each start of a node.
- **Rejected without a trial.** Reserving each timeline's number on a second node. PostgreSQL skips
  a number only if a history file has it, and does not start with a placeholder as its latest one.
- **Test.** `test_later_of_two_promotions_wins_before_its_supervisor_has_seen_a_standby` in
  `tests/store/test_interrupted_cold_start.py`.
