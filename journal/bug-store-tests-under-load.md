# The store recovers slowly on a busy machine

Two tests failed beside other tests, and passed alone. Neither failure had left a log, so both were run again with `taskset`, on a machine with a load of about 55 on 32 cores.

## A zeroed `pg_class`

- **Symptom.** With three stores on one core, one of three runs of `test_standby_with_a_damaged_file_clones_the_leader[pg_class-zero_file]` timed out. With only the damaged node on a shared
  core, it caught up after 33 to 42 s, in ten runs.
- **Cause.** The first connection to that database ends in `PANIC`, which restarts all processes of PostgreSQL. Damage had to appear twice in a row, and the second attempt
  met the restart, so the pass counted as unfinished. Only the last resort found the damage: three passes on each of three postmasters, with nine crashes and replays.
- **Fix.** That `PANIC` is damage at once, and damaged data gets an immediate shutdown.

## The promises under faults

- **Symptom.** `test_promises_hold_under_faults[postgres-inject_store_faults]` passed on two shared cores in 490 s. Two copies on those cores were still working off their queues after 900 s, with all faults over
  and both stores healthy. The original failure was not reproduced, so the two causes below may not be all.
- **First cause.** A node with an intact disk discarded it and cloned the leader, which cost 48 s more. Patroni had needed 18 s to import its modules, and over 12 s to start the helper that starts PostgreSQL.
  That counted as 30 s of stalled replication. The limit on a bootstrap's start had the same flaw, and two such failures count as damage.
- **Fix.** Until PostgreSQL has replied or crashed once, time does not count while one of Patroni's processes runs or waits for a core or a disk. A longer timeout would only move the limit.
  A wrong guess was missing bytecode: the imports take 0.7 CPU-seconds, and the process got a twentieth of a core.
- **Second cause.** The tests' `kill_process_tree` listed the descendants once, before it paused them. A child that starts in between survives, and can write into a directory that is being replaced.
  It now lists them until no new one appears. This was found by reading.
- **Test.** `tests/store/test_slow_start.py`
