# The cost of the rollout's rules

The rules for unreached work and for equivalent edits, and the common layout of derived values, run for each edit before any search.
These are CPU-seconds of `RolloutCheck` on whole companies, from one run on a loaded machine. They leave out the searches and the comparison of the reports.

| Edits | Before: p50, slowest | After: p50, slowest |
|---|---|---|
| 60 generated ones, seed 7, with flows | 0.004, 0.059 | 0.005, 0.101 |
| 9 that rename one `derive`, in an independently written company | 0.008, 0.091 | 0.157, 0.331 |

The second row probably pays for solving the layouts of both releases together. What it saves in searches was not measured on a company.
