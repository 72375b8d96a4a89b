# Bug: an `accept` or a known finding excused more than itself

- **Found by** an independent test of the gate.
- **How it showed.** An accepted duplicate after a provider's retention hid a changed provider key. An accepted lost notice hid `at_most_once`, which was called better. Behind a known loss, a deleted step and a guard's swallowed error passed.
- **Cause.** The rollout and the comparison both skipped an accepted finding before they asked whether a release had it. The digests of a step omitted the handlers of the steps on which it depends.
- **Fix.** The rollout ignores `accept`, and excuses only what one release has alone. An accepted finding that the base lacks is a weakening, or incomplete if the base's check ended early. The digests cover those handlers, and deleted work is a weakening everywhere.
- **Tests.** `accept_hides_rollout_double_charge`, `guard_read_swallows_error_behind_known_loss` and `removed_step_behind_known_loss` in tests/bugs/gate, and tests/report/test_accepted_findings.py.
