# A signal during a node's replay or verification loses confirmed runs

- **Found by.** A reading of the code, and an independent test under faults, both by a model.
- **Symptom.** C is down, A and B confirm runs, and B returns with an old disk. One SIGKILL of A's postmaster or
  startup process during the replay let another node start the store, and the runs got 404. So did a pause of 45 s,
  or a signal in each of three verifications.
- **Cause.** The inspection concluded from the absence of a result. Any exit under `recovery_target_timeline = latest`
  counted as a divergence. The retry with `current` met the shared memory of the first, or ended on the timeline
  before the last failover and deleted the history of the confirmed one.
- **Fix.** Only evidence counts. The supervisor reads PostgreSQL's log (`postgres_log.py`). An attempt counts against
  the disk if it has a crash or a fatal error that no signal, lost connection or exhausted resource explains, and it takes
  three. `current` needs PostgreSQL's message about the divergence. Every other attempt is repeated without a limit.
  A stall counts only while no process is paused or waits for the disk.
- **Rejected options.** The exit code: the reaper takes it, and it does not say how a child died. Evidence of a signal instead:
  a short pause or a lack of CPU leaves none.
- **Cost.** Damage that hangs each connection without a log line keeps the node `unreachable`, and a cold start waits, until an
  operator empties its directory. No such damage is known. Three SIGSEGV or SIGABRT in three attempts count as damage.
- **Test.** `test_signals_during_the_replay_of_the_newest_disk_lose_no_write` in `tests/store/test_cold_start.py`, and
  `test_signal_during_an_inspection_is_not_damage` in `tests/store/test_damaged_disks.py`
