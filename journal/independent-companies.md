# Where the time goes in independently written companies

Two independently written companies missed the two minutes, while the generated ones did not. So the benchmark got their shapes (`--flows --costly`), merged edits and the default deadline.
A model then wrote three further companies from the user documents alone. The retailer and the insurer were used for tuning, and the utility was not.

All runs are on 32 idle cores with 30 workers, and are counted as in [the first tables](where-the-time-goes.md). Figures are seconds.

## Before

The costly company, seed 9501, with 46 edits in 12 s. The releases ran alternately, three times each. The phases are those of one run.

| | 200e1448 | 261a73dd |
|---|---|---|
| **Empty cache** | 118, 114, 113 | 134, 125, 125 |
| Checks that the deadline ended, in any report | 1,288, 1,064, 1,037 | 8,429, 6,886, 7,046 |
| CPU-seconds: workers; planners; idle | 2,746; 173; 544 | 1,540; 289; 2,374 |
| Limit by work, all CPU-seconds ÷ 32. It is a lower bound, since checks were left | 93 | 58 |
| 50%; 90%; all of the workers have finished | 109; 117; 118 | 134; 134; 134 |
| Workers: computing; in the kernel; runnable; waiting for the planner; for other workers | 60%; 2%; 23%; 9%; 6% | 36%; 0.4%; 7%; 54%; 3% |
| Planner: plan; evaluation; report | 28; 12; 10 | 73; 21; 14 |
| **Ordinary edit,** p50 | 108, 103, 103 | 86, 48, 62 |
| The slowest | 117, 110, 112 | 132, 125, 135 |
| Edits of 46 that failed | 20, 17, 18 | 10, 8, 8 |
| p50 and p99 of: plan; evaluation; checks; comparison | 0.5, 6.6; 2.5, 3.8; 96, 99; 0.2, 0.7 | 0.7, 99; 4.9, 11; 10, 94; 7.6, 20 |

200e1448 had too much work for its workers. 261a73dd also left them idle from 13 s to 63 s, while one planner ran the lints of three further forms.

## Each step

The changes landed side by side, so a row has the gains of a group. Each entry has its own gains in CPU time. These are single runs of the retailer, seed 1.

| Commit | Adds | Empty cache | Its plan | CPU-seconds: workers; planners | Edit p50 |
|---|---|---|---|---|---|
| `6fee8b99` | [shared forms](shared-forms.md), [pollers](sagas-of-pollers.md), [dependent facts](cost-of-dependent-facts.md), [the gate](cost-of-the-gate.md) | 125, and 40 checks left | 62 | 2,564; 326 | not measured |
| `c9def361` | [pools](pooled-flows.md), [strategies](strategies-of-wide-handlers.md), [cheaper lints](growth-of-the-lints.md) | 64 | 33 | 892; 244 | 62 |
| `99b08d26` | flows and premises start before the lints end | 50 | 34 | 742; 223 | not measured |
| `330a3895` | [the parent after an edit of a topic](bug-parent-after-a-topic-edit.md), [resumptions](cost-of-resumptions.md) | 53 | 35 | 675; 223 | 57 |

The edits collapsed because [each run planned one costly merge again](bug-wide-merge-planned-by-each-run.md). No workload without merges could show that.
Wrong guesses were cold planners, and a second plan for an unproven intent.

## After

Single runs at `b436b744`, seed 9601, with 85 edits in 30 s. [Performance](../docs/performance.md#pull-requests) has the command. 200e1448 did not run beside them.

| | Flows | Ordinary | Tangled | Costly | Retailer | Utility |
|---|---|---|---|---|---|---|
| **Empty cache** | 94 | 120 | 144 | 115 | 63 | 142 |
| CPU-seconds: workers; planners | 1,818; 259 | 2,246; 226 | 2,775; 427 | 2,990; 258 | 859; 278 | 977; 702 |
| Limit by work; a lower bound if checks were left | 65 | 77 | 100 | 102 | 36 | 52 |
| 50%; 90%; all of the workers have finished | 80; 85; 88 | 112; 113; 113 | 115; 130; 132 | 115; 115; 115 | 54; 56; 56 | 109; 114; 116 |
| Workers: computing; runnable | 70%; 8% | 63%; 7% | 69%; 8% | 78%; 12% | 50%; 13% | 27%; 8% |
| Waiting: for the planner; for other workers | 7%; 15% | 4%; 25% | 4%; 18% | 5%; 5% | 20%; 17% | 54%; 10% |
| The plan; the longest check | 43; 60 | 34; 62 | 76; 104 | 41; 63 | 43; 17 | 135; 15 |
| **Edits,** p50; p99 | 1.5; 7.9 | | | | 6.4; 114 | |
| Their plan; their checks | 0.4, 5.3; 0.01, 4.8 | | | | 1.0, 35; 0.2, 95 | |

The last checks of the generated companies are wide handlers. The slowest edits of the retailer change sagas.

## What stands in the way

- **The utility's first plan takes 135 s,** against 43 s for the retailer. It was not profiled. Each new company has exposed another cost of the planner.
- **The first plan is serial.** At `330a3895` the insurer spent 79 of 105 s in it, and half of the machine was idle. Its limit by work is 52 s. Each fork derives the same summaries again.
- **Edits on busy topics.** One subscriber's edit repeats the traces of all its siblings, for 13 to 26 CPU-seconds, and the rollout repeats them. A summary of each subscriber's work would stop that.
- **A `derive` value widens keys in the edit alone,** so [the rollout searches](bug-new-call-widens-identity.md) a saga or [wide handlers](bug-new-subscriber-rekeys-inbox.md) in two releases for 45 to 98 s, and wrongly fails. Both tuned companies met that within 46 edits.
- **Faulty wide handlers** of the generator keep the costly company above the 3,200 CPU-seconds of a deadline.
- Not measured: a node that fails at peak load, and separate machines. The runs on one machine do not hold yet.
