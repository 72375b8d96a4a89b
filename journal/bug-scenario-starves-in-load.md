# A scenario of the promise checker starves in its own load

- **Found by:** CI on a busy machine. `test_seeded_bug_is_detected[key without facts]` reached its timeout of 900 s twice, and took 45 s alone.
- **Wrong guess:** that the machine was merely slow.
- **Cause:** The load is an open loop. Pinned to four busy cores, the cluster ended 4 to 7 submissions a second, and the load started over 9.
  The service refused the excess with hints, as promised, and the refused clients accumulated. The scenario's seven
  submissions, one after the other, used the same submitters, so each had to win a slot against a growing number of retries.
  The load lasts until the scenario ends.
- **Fix:** The scenario has a submitter of its own, for which admission keeps room. The rates, the seed and the assertions are unchanged.
- **Test:** `tests/promises/test_seeded_bugs.py`, under `taskset` with four cores.
