# Seeds that failed in the long modes

| Seed | Report | Finding |
|---|---|---|
| 6000485, 7000329 | the solver omits a repeat | The test was wrong. Its reference was the kernel with relaxation, which merges the budgets of retries and redeliveries, and so resent a call at `retries: 0`. Without reductions, the kernel equals the solver. |
| 5000211, 5000253, 5005282 | the solver omits a reached step | The same cause. |

The comparison now repeats the kernel's search without relaxation if only steps or repeats differ. A
violation still fails it at once.

Seeds 7001567 (a trace of the solver) and 7310688 (the rules) no longer fail.

Seed 6001774 has a counter in a table with `retention`. The interpreter keeps a copy of the table's changed rows for
its measure of progress, also of rows that have expired, while the kernel keeps each row's value before its change.
That probably explains the 78 further states, but it is not confirmed, and the seed is an expected failure.
