# A paused fork of a planner held every large run

- **Found by** an independent test of the service under faults, by a model.
- **Symptom.** After SIGSTOP to one fork of a cold plan, 1,152 of 1,158 obligations were unknown by `deadline`. If the plan was the preload of a restarted server, the next edit was still running after 282 s, with three idle planners.
- **Cause.** The planner waited for the fork without a limit and kept answering its server, whose limits count CPU time. A run that waited for a planner had no timeout at all.
- **Fix.** After each second of waiting, the parent kills its stopped forks and computes their results itself. A run that is past its deadline and has waited for two minutes gets a planner of its own, whatever holds the others.
- **Left.** A fork that stops within a message blocks its parent. A server then replaces that planner after 10 s, but `check` waits.
- **Tests.** `test_results_of_a_paused_process_are_left_to_the_caller` in `tests/service/test_forks.py`, and `test_run_does_not_wait_for_a_planner_without_end` in `tests/service/test_enforced_limits.py`.
