# The cost of resuming a check

A check that spends its 0.1 s of search is suspended, its search is spread over the workers, and the check then runs
again from its start with the results. On a generated company of scale 0.3 with flows, the checks took 346 CPU-seconds
when each ran to its end in one process, and 500 on 24 real workers. The excess grew with the workers: at scale 0.15,
135 s became 175 s on 4 workers and 201 s on 24. An earlier comparison had shown only 6%, on five workers.

## Two causes

- **The budget included the repeated work.** Once the replays before a search took over 0.1 s, each further search
  suspended the check, even one of a millisecond, and was lowered a second time. Now only searches count, and they may
  take as long as the check's other work has, up to ten budgets. A resumption would cost that much anyway.
- **The memo of replays stayed in one process.** The scheduler prefers the worker that last ran the check, but in a
  busy cluster that one is rarely free. The results of `memoize_step` now travel with the completed searches.

The machine's load changed between the runs, so the table divides by the time of the rules, whose work is constant.

| 24 workers | All work | Checks by search, without their spread searches |
|---|---|---|
| Before | 6.96 | 2.04 |
| With the new budget | 6.26 | 1.78 |
| With the memo too | 6.21 | 1.50 |

These are single runs. The reports are equal. `tests/checker/test_resumption.py` counts the replays, and compares
resumed checks of random slices with uninterrupted ones.

## What still stands in the way

The lists of a spread search run side by side. If the first has a violation or reaches a limit, the work on the others
is partly lost. That more than doubled the kernel's time at scale 0.15, where two checks end at a limit.
