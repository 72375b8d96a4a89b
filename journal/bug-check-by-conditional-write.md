# A check in the `where` of a write was no read

- **Found by** an independent test of the verdicts, by a model.
- **Showed as** a proof for a booking that touches a truck `where free > 0`, and takes the slot in a later transaction.
- **Cause.** Only a `read` can become outdated in the searches and the rule.
- **Fix.** A hazard, as for a decision by a miss: a write behind the match of another depends on the columns that the other tested and did
  not assign, once its row lock has ended. The answer is unknown, with the edit that settles it. A rival that tests an assigned column is
  exempt, which keeps claims and guarded state machines proven.
- **Not tried.** Following the binding of a write in the three engines would give a counterexample in place of the unknown.
- **Tests.** `tests/bugs/races/check_by_conditional_write`.
