# A model that exhausted a server's memory got no explanation

- **Found by** the measurements at ten times the company, by a model.
- **Symptom.** Planners died, and the run ended with "the checker crashed 3 times" or, after six loads, as failed. Nothing named the memory.
- **Cause.** A cold load may use the whole machine, so the kernel ended it before the server did, and could as well have chosen another process. Even the server's own kill counted as an anonymous crash.
- **Fix.** When under 3% of the memory is free, a cold or isolated planner loses its allowance beyond the ordinary limit, so the server kills it and knows why.
  A run that does this alone gets a report of unknowns that names the memory, or fails with that message if its model does not load. That takes three loads in place of four or six.
- **A first version was not enough.** On a real server of 8 GiB, the planner of ten times the company was killed after 220 s while checks were open. That counted as an interruption, of which it takes three to isolate a run.
  A kill for memory now isolates at once. That server then gave the report with this reason after 496 s and two kills, and answered each of 25 small runs meanwhile within 2.7 s.
- **Option.** A limit on the model's size at admission would be quicker, but the memory follows the routes between services and not the bytes.
- **Tests.** `test_large_model_that_exhausts_the_machine_is_refused_with_that_cause` and `test_growing_planner_is_killed_and_its_run_gets_a_report` in `tests/service/test_enforced_limits.py`.
