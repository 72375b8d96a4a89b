# A killed Patroni made an intact disk count as damaged

- **Found by** a model's review of the fix for failed starts, then shown on real processes.
- **Symptom.** A has the newest disk, B an old one, and C lags. In the cold start, A's Patroni gets
  SIGKILL twice before it has started PostgreSQL. The store then starts without the commits that
  only A still had.
- **Cause.** Every early exit of Patroni counted as a failed start while etcd had a quorum. The
  supervisor's handler of SIGCHLD discarded the exit code.
- **Fix.** The handler keeps Patroni's exit code, and only a positive one counts. If Patroni is
  always killed, the store waits.
- **Test.** `test_killed_patroni_does_not_make_the_newest_disk_count_as_damaged` in
  `tests/store/test_interrupted_cold_start.py`.
