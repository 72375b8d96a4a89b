# A standby that crashes during a timeline switch hides its latest WAL

- **Found by.** An independent test under load and faults, with two power losses in a row.
- **Symptom.** The standby stalled for 45 s at its next start, and then counted its intact data as damaged. If both standbys did, the store waited for `store recover`.
- **Cause.** After a promotion, a standby streams the current segment again, from its start, into a file of the new timeline. PostgreSQL prefers that file to the complete one of the
  old timeline, so the inspection's replay ended where the stream had. With a minimum recovery point after that, it never became consistent. With an earlier one it reported too low a
  position (`0/4000000` for `0/401A310`), by which a disk with confirmed commits could lose the comparison of disks.
- **Fix.** Before the replay, `timeline_switches.py` copies the bytes before the switch point from the parent's segment, as a promotion does. It does so only for timelines that the control file has not reached.
- **Cost.** One copy of at most 16 MiB at such a start.
- **Test.** `tests/store/test_timeline_switches.py`. Its first version asserted only that no commit was lost, and passed without the fix, because the replay after the inspection found the rest.

| Option | Why it was rejected, by reasoning |
|---|---|
| Remove the new segment if it does not reach the switch point | A power loss can persist pages out of order, and a wrong guess would delete confirmed WAL |
| Replay with `recovery_target_timeline=current` first | On a disk with WAL of the new timeline, that can replay the old one past the switch, and diverge |
