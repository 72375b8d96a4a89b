# Bug: an edit of a receiver passed while the check of its sender was unfinished

- **Found by** reading `iter_exposed_work`, whose docstring took each run with a deadline for incomplete. A test confirmed it.
- **How it showed.** `shop` publishes under a `fresh()` identity, and `billing` gains a step that this duplicate repeats. With complete runs the gate exits 3.
  If the edit skipped the check of `shop` because its base had not finished it, and the base finished before the stored comparison, the gate exited 0.
- **Cause.** The run compares itself with the base as the cache had it, and waits for the checks that this comparison needs. It saw the exposed step, but only as a weakening,
  and it waited for no weakening. The later base listed no unchecked input, so the stored comparison skipped the input, and trusted that the run was incomplete anyway.
  The same report of an unfinished check caused two false alarms: a weakening of a receiver whose sender has no duplicate, and one for a hazard that only the unused premises of that check reach.
- **Fix.** `pipeline/undecided_steps.py` maps each such weakening to the unfinished checks that can cause it: the senders along the unchecked inputs, or for a hazard the service and its direct neighbors.
  The run waits for those, in the service and in `check`. If they do not end, `rollout.undecided_operations` makes the change `incomplete`, which no approval clears.
  A hazard is also `incomplete` whenever the comparison of the verdicts is, whatever ended the run. The earlier rule named two causes, and made the whole model incomplete.
- **A second cause.** An independent test, which withheld checks at random, found that a skipped `keeps_identity` of a sender has no finding, so its receivers had no role in a hazard, and a new call that loses shipments passed.
  Each edited operation with work now waits for those checks of the senders from which its identity can come. Giving every receiver a role instead would render the steps of a whole company at each deadline; that is done only for a check that ended at a limit.
- **Wrong guess.** A duplicate under a stable identity with another value seemed to be missed too, so unchecked sends first listed every varying field. The receiver depends on that sender's check, so the run already waited. That was reverted.
- **Options.** A member that lists the unfinished senders of each input would have a million entries for a tangled base. Waiting for every check would bring back exit 4 for each edit of an unfinished base.
- **Left.** A hazard that only a more distant unfinished check reaches is still a weakening, which errs towards a review.
- **Test.** `tests/pipeline/test_undecided_steps.py`.
