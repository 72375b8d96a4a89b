# Seeds that failed in the long modes

| Seed | Report | Finding |
|---|---|---|
| 6000485, 7000329 | the solver omits a repeat | The test was wrong. Its reference was the kernel with relaxation, which merges the budgets of retries and redeliveries, and so resent a call at `retries: 0`. Without reductions, the kernel equals the solver. |
| 5000211, 5000253, 5005282 | the solver omits a reached step | The same cause. |

The comparison now repeats the kernel's search without relaxation if only steps or repeats differ. A
violation still fails it at once.
