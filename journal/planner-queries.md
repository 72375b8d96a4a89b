# The planner repeats queries, not services

## Problem

At `771f902`, a pull request cost the planner 10 CPU-seconds, and a burst queued for over three minutes. The median edit changes 200 bytes, one
declaration, six checks and one obligation; the p99 edit 22 declarations and 195 checks. Compiling, planning and evaluating one service takes 0.03 s, which is the roofline.

Figures are CPU-seconds of one process on the generated company of seed 1, for 120 edits and two of the busiest topic, with recorded check results. The changes were developed on
that seed. The machine was busy, and equal runs differed by up to 1.6 times.

| Cause | Mean | Why |
|---|---|---|
| Hazards | 6.3 | The reader and the subject of a look-up were whole services. An edit built 52 contexts again, of which 2.3 gave a new plan |
| The report | 3.5 | Every exposed receiver was described again, even for a comment, and each run stored those 7 MB |
| Garbage collection | 0.9 | It followed the allocations of those two |
| The index | 0.3 | An edit searched the routes of every channel of its service |
| Scans of the whole model | 0.03 | |

A wrong guess was that validating the recorded look-ups would cost much: it takes under 0.01 s. Another was that the lints were all of it: deleting them left 4.6 s.

## Options

Means of the first 20 edits, where `771f902` takes 10.5.

| Option | Mean | Its stage |
|---|---|---|
| Exposed steps by service, in shared chunks | 5.7 | report 3.7 → 0.08; new bytes 7.2 → 0.15 MB |
| Plan from a pinned base | 11.0 | none: four recent plans already covered it. Kept for bursts of unrelated edits |
| Memoize the reachable steps and writes of an operation | 6.4 | hazards 5.6 → 3.0 |
| A query for each operation and analysis, which records projections | 5.4 | hazards → 0.7 |
| The same, with derived relations and early cut-off | 3.3 | hazards → 0.19; index 0.33 → 0.01 |
| The first two, with smaller changes, and no lints | 0.30 | |
| Everything | 0.34 | |

Keeping a check's named digest with the check, and skipping scans of identical facts, were not measured alone.

| All 122 edits | p50 | p90 | p99 | Busiest topic | Cold |
|---|---|---|---|---|---|
| `771f902` | 9.7 | 19 | 38 | 62 | 92 |
| Everything | 0.26 | 1.5 | 2.6 | 14 | 66 |
| The same, without lints | 0.10 | 0.38 | 3.2 | 8.5 | 33 |

All 123 reports were equal byte for byte, and so were the hazards of 1,953 test models. For 4,240 mutants, incremental hazards equalled fresh ones.

## Choice

Everything, since the lints stay until declarations replace them. A lint reads the model through views (`relations/views.py`), so it needs no key of its own and
cannot forget one. `ReturnPaths` had shared edges between the operations of a service, so that a result could depend on their order; it became pure.

## What this did not fix

- Exact invalidation does not make a traversal scale. Cold, the lints took 27 s at scale 1 and 282 s at scale 3, and one edit there 134 s: those reads were real.
  [The value flow](value-flow.md) and [the bounds of the lints](bounded-lints.md) followed from that.
- Plans and report sections are keyed by service, so the busiest topic builds 184 plans to change 27 obligations.
- The reverse index of the derived relations only grows.
- A planner from a snapshot once ran a check that a cold one did not. The reason was not found.
