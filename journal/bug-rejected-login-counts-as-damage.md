# A rejected login counts as evidence of damage

- **Found by.** An independent test of the fix of `bug-signal-in-replay-loses-runs.md`, by a model.
- **Symptom.** With a server running, three kills during an inspection still lost confirmed runs beside one old disk.
- **Cause.** The inspection rejects the server's login with a fatal error, which counted as a failure of the data.
- **Fix.** The fatal error of a session counts only if it is an internal or an I/O error. A quota, a read-only
  file system and a lack of descriptors never count (`tests/store/test_evidence.py`). The case needed no kill: connections that timed out were enough.
- **Test.** `test_signal_during_an_inspection_is_not_damage` in `tests/store/test_damaged_disks.py` now attempts a login before each signal.
