# A repeated check that ended early crashed its run

- **Found by.** The benchmark of the main job on the costly company, before the change was released.
- **Symptom.** The planner raised `KeyError` after the deadline of an empty cache. The second attempt had 10 s, and reported all 12,586 obligations as unknown.
- **Cause.** If the premise of a deferred fact fails, the marked check of a poller is repeated without deferring. When that repetition ended early, every callee counted as abandoned, which
  added `atomic` premises that the graph did not hold. A limit had the same effect as a deadline. No small test had both an unfinished callee and an unfinished repetition.
- **Fix.** The first outcome alone selects the premises on callees. The repetition replaces only its facts, and only if it has the same verdict and findings. One that a deadline ended makes the obligation unknown.
- **Test.** `tests/plan/test_unfinished_minimization.py`
