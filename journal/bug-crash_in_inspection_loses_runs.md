# A crash of PostgreSQL during an inspection lost confirmed runs

Found by an independent test of cold starts, by a model.

**Symptom.** Node C is down, A and B confirm 5 runs, and B returns with an old disk. In the cold
start, A's postmaster is killed, or paused for 12 s, during the verification. A counted as damaged,
B and C started the store, and the 5 runs got 404.

**Cause.** `_verify_idle_data` made all three attempts against one postmaster, and reported damage
if none finished.

**Fix.** `inspect_disk` repeats an unfinished inspection with a new postmaster. The node serves no
status meanwhile, so the gate waits. Three unfinished inspections in a row count as damage.

**Test.** `test_signal_during_an_inspection_is_not_damage` in `tests/store/test_damaged_disks.py`.

**Rejected options.** The exit code does not show a pause. Without a limit on inspections, damage
that crashes each verification would keep the store down.

**Limits.** Repeated signals, and one during the replay, still lost runs: see `bug-signal-in-replay-loses-runs.md`.
