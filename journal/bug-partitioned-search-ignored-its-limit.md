# A partitioned search ignored its limit, and then called it a fault

- **Found by** a campaign of the promise checker on the replicated store, by a model.
- **Symptom.** A check that ends at a limit in one process was unknown by `fault` on a cluster. The gate exited with 4 and advised another run, which never helped.
- **Cause.** A task left its long slot after 60 s, which is also about what its limit on work allows, so the load of the machine decided whether it was partitioned.
  The partitioned search knew no limit. If its states then exceeded one, the result was marked as a fault, because their number is not repeatable.
- **Fix.** A task of a search with a limit on states is partitioned only if it exceeds a worker's memory. That search stops at the limit, and reports a limit. A violation in a later list always waits for it.
- **Options.** Ignoring the states of a partitioned leaf gives more verdicts, but then the deadline ends the search, which is exit 4 again.
- **Left.** With reductions, the count of a partitioned leaf varies with the timing. So on workers that cannot hold 30,000,000 states, a leaf near that size can be decided in one run and reach the limit in another. Neither is a wrong verdict.
- **Tests.** `test_slow_task_of_a_search_with_a_state_limit_is_not_partitioned` in `tests/cluster/test_scheduler.py`, `test_a_search_stops_at_its_limit_on_states` in
  `tests/cluster/partitioned/test_simulation.py`, and `test_a_limit_toward_which_a_partitioned_search_counted_is_no_fault` in `tests/checker/test_task_trees.py`.
