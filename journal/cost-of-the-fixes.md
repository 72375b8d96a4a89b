# What the fixes of wrong proofs cost

- **Found by:** the benchmark of pull requests, seed 4217, on 32 idle cores. docs/performance.md has its command.
- **Symptom:** At 2 runs/s with a burst of 10, answers take longer than two minutes.

| Commit | Runs | Ordinary edit: p50; maximum | The planner's CPU for a run | Empty cache | Unknowns of 8,793 |
|---|---|---|---|---|---|
| `34d13c1` | 3 | did not finish in 420 s | | | |
| `9527f56` | 3 | 27, 24, 26; 63 to 65 s | 3.6 to 3.8 s | 82, 70, 74 s | 385 |
| `29ac46e` | 3 | did not finish in about 340 s | | | |
| `111c64e` | 1 | 80; 180 s | 9.3 s | 133 s | 396 |
| `15371e4`, with the fix below and further analyses | 2 | 53, 63; 108, 132 s | 5.9, 7.0 s | 136, 133 s | 450 |

`34d13c1` also did not finish seed 8871 at scale 0.25 in 130 s, or seeds 2 and 3 at scale 0.1 in 80 s. `c2c31f7` had a p50 of 0.47 s on the
first of these, with 0.5 CPU-seconds in the planner, so its cost grows faster than the model.

- **Cause:** The planner's analyses of hazards between operations, for the edits. The searches of estimated resets in wide slices probably cause the
  three further checks at a limit.
  About 90 services publish to a busy topic, and each reads its 50 to 140 subscribing services. So an edit of one subscriber built 80 to 110
  contexts again, and the next pull request, which undoes that edit, built them once more. Within each, `Chains.list_stages` joined every
  message with every subscriber, which is quadratic: 2.8 million joins in 20 runs.
- **Fix:** The analyses stay, since each removes wrong proofs, and their repeated work goes. The hazards of the whole company are unchanged.

  | Change | Effect |
  |---|---|
  | The sources of an expression, the subscribers of a topic and the fields of a message are computed once | 141 to 112 million function calls for a cold plan |
  | A message that changes nothing for one subscriber skips the others, and rows are mapped only for a new stage | 16 to 21 s became 7 s for the three worst edits, with the row above |
  | The contexts of the last four runs are reused | 16 to 22 s became 0.1 to 0.2 s for the runs that undo those edits |

  These are CPU-seconds of `plan_run` on a busy machine, one run each. Not tried: recording reads by operation and not by service. Every
  analysis takes whole profiles, so a missed read would serve a stale proof.
- **Test:** `tests/plan/test_planner.py` counts contexts and joins, and compares reused contexts with new ones. The two counts fail without the fix.

## The figures before the fixes

They were measured on an earlier generator of the company. The code is that of `9a07a2d`, before its last changes. Each cell has one run of the seeds 4217, 6553 and
8871. During the second, the host kept the machine's processors waiting for 68 s in all.

| Work | Target | Measured | Result |
|---|---|---|---|
| Ordinary edit, p50 of 125 to 153 runs | ≤ 0.2 | 0.30, 0.56, 0.26 | **missed** |
| The same, p99 | ≤ 1.5 | 0.84, 27, 1.2 | met in two of three |
| Edit of a wide handler, p50 of 13 to 17 runs | | 0.43, 0.64, 0.58 | |
| The same, slowest | ≤ 5 | 3.5, 4.7, 6.1 | met in two of three |
| Edit of the busiest topic, slower of two | ≤ 3 | 3.8, 3.7, 3.7 | **missed** |
| Empty cache | ≤ 40 | 38, 69, 46 | met in one of three |
| No unknown by a limit | | the bases of 6553 and 8871 have one or more | **missed** |
| `check` after an edit of a step, nine edits, *busy* | ≤ 1 | 1.8 to 2.7 | **missed** |
| A fresh runner installs the client and submits, *busy*, before `34d13c1` | ≤ 5, ≤ 20 MB | 1.9, 2.6 and 2.6, with 4.2 MB, from a local package cache and for an edit already checked | **met** |
| The first `check` that searches, from a wheel, *busy*, before `34d13c1` | ≤ 2 | 0.8 | **met** |
| Ten times the model at 10 runs/s | p99 ≤ 5 | p99 6.1 at 5.5 runs/s, *busy*, and with a stub of the checker | **missed** |

No run failed, and no seeded bug was proven. With every fact declared, no obligation of two smaller
companies (5,339 in all) is unknown for another reason than a seeded bug.

**Bottlenecks.**

- The floor of every run. An edit of a comment needs no check, and takes 0.20 to 0.47 (p50). Most of that is
  the client, which starts Python and writes a report of 29 MB.
- Faulty handlers. Rules prove a correct wide handler in milliseconds, but the search for all findings of a
  faulty one can take a minute of CPU in the solver. A subscriber that continues its publisher needs the kernel, and as long.
- The busiest topic. The loader compiles each service of a subscriber again, and about 480 checks follow.

Each layer's share of an empty cache, for seed 8871 before `9a07a2d`, *busy*. A check counts for the last layer that it
needed, and two were stopped after 60 s. `python -m benchmarks.layers` gives a similar table.

| Layer | Checks | CPU-seconds |
|---|---|---|
| Rules | 10,320 | 119 |
| Kernel | 448 | 151 |
| Solver | 70 | 329 |

### Against release 0.1.0

Both releases ran on the company of 0.1.0, which has no wide handlers, in three alternating rounds with
the same seeds. This release also checks the default requirements, and that company lacks their facts. So it has
about 9,700 obligations against 6,700, and twice as many that are not proven. **This release is slower there.**

```sh
python -m benchmarks.pull_requests --legacy --seed 4217 --phases load busiest_topic \
    --duration 20 --burst-period 20 --burst-duration 5 --sample 0
```

| Work | This release, seeds 4217 and 8871 | 0.1.0, all three seeds |
|---|---|---|
| Ordinary edit, p50 | 0.41, 0.44 | 0.35, 0.25, 0.25 |
| The same, slowest | 10.4, 3.8 | 2.4, 1.9, 1.1 |
| Edit of the busiest topic, slower of two | 5.5, 6.7 | 3.2, 3.2, 3.4 |
| Empty cache | 40, 38 | 6.6, 5.8, 5.1 |

With seed 6553, this release was stopped after 130 s. Each of its other reports had an unknown by a limit.

## After the guards for busy topics

At `15371e4`, two runs of the whole company gave a p50 of 53 and 63 s under the burst, a maximum of 108 and 134 s, 5.9 to 7.0 CPU-seconds of the planner
for a run, and 450 unknowns. At `5775f8c`, one run gave 103 s, 203 s, 10.3 CPU-seconds and 441 unknowns. On a tenth of the company, the p50 rose from
0.85-0.98 s at `29ac46e` to 3.4-3.9 s. The guards were not timed one by one. Following busy topics alone raised the planning of the company from 30.3 to 35.3
CPU-seconds, made a plan read 68 other services instead of 54, and made six more operations unknown.
