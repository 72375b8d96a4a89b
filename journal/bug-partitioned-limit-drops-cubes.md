# Bug: a partitioned leaf at a kernel limit dropped the rest of its task

- **Found by** a reading of the cluster, by a model, as a lead.
- **How it showed.** A handler overflows an integer on one branch, and charges twice on the other. The search in one process finds the charge. The partitioned one found no violation,
  and ended with a limit, which is cached as unknown. No proof was wrong.
- **Cause.** The context of a limit had no `subtask_cubes`, and the coordinator's partial result had no subtasks.
- **Fix.** Both keep the cubes outside the leaf, as the search in one process does.
- **Tests.** `test_leaf_that_reaches_a_limit_hides_no_violation_of_another` in tests/search/test_state_space.py, and
  `test_a_leaf_that_reaches_a_limit_leaves_the_other_cubes_as_subtasks` in tests/cluster/partitioned/test_simulation.py.
