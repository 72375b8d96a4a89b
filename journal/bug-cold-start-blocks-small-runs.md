# During a cold start, large runs blocked small ones

- **Found by.** A reading of the service by a model, as a lead.
- **Symptom.** With 12 large runs behind one cold load, a small run stayed queued until that load ended, although two of three planners were idle.
- **Cause.** A server claims three unplanned runs for each planner. Large runs all wait for the planner that loads their model, and filled that number.
- **Fix.** At that limit, a server still claims small runs, three for each planner that gets no large one.
- **Options.** Claiming any run while a planner is idle would move the whole queue to the cold server.
- **Limit.** With one planner, a small run waits for the load.
- **Test.** `tests/service/test_planners.py::test_large_runs_wait_for_one_cold_load_and_small_runs_pass`
