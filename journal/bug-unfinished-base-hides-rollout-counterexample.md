# Bug: one unfinished check of the base hid every counterexample of a rollout

- **Found by** a test of the service's limits, in which one team published a component that passes the deadline.
- **How it showed.** Another team's unsafe edit exited 4 with "run it again", and without its counterexample, for as long as that component stayed. No unsafe edit passed.
- **Cause.** A release may have a finding by itself, so a counterexample needs the checks of both. The test asked whether their whole reports were complete.
- **Fix.** It asks that only of the operations in the counterexample and their blockers. An operation that an incomplete report lacks may have another name there, so it counts as unchecked.
- **Left.** A rollout that is only unknown still waits for all checks, since an approval could otherwise cover a result that later changes. That is an expected failure beside the test.
- **Test.** `test_counterexample_stands_beside_an_overdue_check_of_another_service` in tests/rollout/test_edits.py.
- **Also left.** A repair that removes a guard is a weakening while the base's check is unfinished, since only a finding of the base excuses it. Calling it incomplete was rejected: no approval could then clear an edit of an operation whose check never ends.
