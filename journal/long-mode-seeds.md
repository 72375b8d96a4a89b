# Seeds that failed in the long modes

| Seed | Report | Finding |
|---|---|---|
| 6000485, 7000329 | the solver omits a repeat | The test was wrong. Its reference was the kernel with relaxation, which merges the budgets of retries and redeliveries, and so resent a call at `retries: 0`. Without reductions, the kernel equals the solver. |
| 5000211, 5000253, 5005282 | the solver omits a reached step | The same cause. |

The comparison now repeats the kernel's search without relaxation if only steps or repeats differ. A
violation still fails it at once.

Seeds 7001567 (a trace of the solver) and 7310688 (the rules) no longer fail.

Seeds 6001774 and 6000229 were bugs: see bug-counter-rows-after-expiry.md and bug-solver-refusal-ends-search.md.

With seed 7000837, both searches end at the same limit, so their reached steps need not be equal. The test was wrong, and now compares
them only for exhaustive searches.

With seed 6000093, the plain search meets a violation after 1,351 states, and independence alone exceeds the budget of 2 GiB. The likely cause is
that it explores a large space in another order, but that is not confirmed. The seed still fails. It has no expected failure, which
would take 40 s and that memory.

After these fixes, new seeds from 9100000 and 9200000 ran on a loaded machine until a time limit, without a failure: 96 for each comparison of
random models in `test_kernel.py`, `test_rules.py` and `test_solver.py`, 74 batches of the solver's rare cases, 19 in `test_edit_sequences.py`, and 32 for
each of six tests of `test_pipeline.py`, which skipped 5 of their 24 batches.

## The cause of seed 6000093

Each attempt of its handler inserts a job under a fresh key, and a poller takes each job. At the bounds 2, 3, 2, 1, one input alone exceeds the budget.
Independence searches each input alone before both, so it never reaches their race, which the other reductions together find in 68 states.
A small search of all inputs before the components was considered and not built: the list with one input precedes that with two, so `check`
reached a deadline of 40 s with `--no-reductions` too. At the default bounds the race is found in 0.2 s. A fix needs the lists searched in turns, which the order of tasks
excludes. `test_violation_of_two_inputs_is_found_although_one_alone_exceeds_the_budget` is the expected failure, with a budget of 64 MiB.
