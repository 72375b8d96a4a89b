# Bug: the blockers of an unfinished check of the base counted as known

- **Found by** an independent test of the gate, which compared its exit codes with and without an outage of the workers.
- **How it showed.** An edit declared a `delivery`, which ended a possible finding and left the check with a failing dependency. `check` exited 3. If the base's run had passed its deadline, `submit` exited 0.
- **Cause.** An unfinished check lists each premise that it might need, and so more blockers than the finished one. The comparison matched the edit's blocker with one of those, so it had no reason to wait for the base.
- **Fix.** If the base has an unfinished check, of the obligation or of a dependency, and the edit has none with that digest, an obligation with any blocker is `incomplete`. The run then waits for the base's check.
  The same test found a variant: behind an unfinished premise, the base reports the check that does without it. The edit had that check with a finding, which so seemed known. Such an obligation is `incomplete` too.
- **Cost.** A dependency that the edit has proven has no digest, so it counts as changed. The run's own comparison limits that to what the edit affects.
- **Test.** `test_blocker_of_an_unfinished_check_is_not_known_once_the_edit_changes_that_check`.
