# A diverged standby confirms commits that it lacks

- **Found by.** `test_old_leader_keeps_its_data_until_the_third_node_has_its_commits`, once, in a run of the whole suite under load.
- **Symptom.** Two confirmed commits were lost when the new leader returned with an old disk.
- **Evidence.** The timelines forked at `0/4029340`, and the old leader's WAL ended at `0/4029548`. The new leader logged the old one as a
  candidate for the quorum, with `START_REPLICATION ... TIMELINE 2`, a second before its rewind began. The third node was not following.
- **Cause.** Patroni starts a former leader as a standby if it cannot yet tell that a rewind is needed. A WAL receiver first reports the end of
  its own WAL as flushed, and the sender compares LSNs without their timelines. So each commit of the new leader below `0/4029548` was confirmed
  with one disk. The relay passed these reports unchanged, in `771f902` too.
- **Wrong guesses.** The shorter verification at a start and the abandoned promotion were the recent changes, and have no part in it.
  Restarting the old leader after the promotion did not reproduce it, since Patroni then rewinds first. Holding the promotion did not either,
  since a node joins only once there is a primary.
- **Fix.** The relay limits each reported LSN to the end of the WAL that it has passed in that stream. A stream of the old timeline ends at the fork.
  A standby sends no new report while it receives WAL that it has, so the relay repeats the last one as the limit rises.
- **Not chosen.** A rewind before each start as a standby would close only this way to a diverged standby.
- **Test.** `test_old_leader_confirms_no_commit_with_the_wal_of_its_own_timeline` in `tests/store/test_failover.py` leaves 4 MB after the fork, and
  turns the rewind off. Without the fix, 151 commits were confirmed with one disk. With it, none.
