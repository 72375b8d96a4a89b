# A report is derived from an earlier one

## Problem

On the tangled company, pull requests at 2 runs/s took over two minutes. Each report was assembled from the whole model: sections were memoized, but the totals, the root causes, the exposed steps and the table of
blockers were computed again, and the check of the rollout decoded both reports whole.

The figures are CPU-seconds of one planner on a busy machine, from single runs with seed 1. Results of the base's checks were recorded, and most checks of an edit got a stub proof.

| Before, mean of 24 tangled edits | Seconds |
|---|---|
| Report | 3.0 |
| Index, mostly the flow of values | 0.96 |
| Lints | 0.44 |
| Contexts | 0.42 |
| Fixpoint | 0.30 |
| All, with the rest | 5.8; p50 2.85, slowest 18.2 |

## Roofline

The median edit changes one obligation and a few kB. Encoding, hashing and compressing those take under 1 ms. The report took 3,000 times that, so tuning could not close the gap.

## Design

- **A rendering keeps its parts,** and the next one starts from the closest. Totals are sums from which a replaced section is subtracted. A traversal records its look-ups, and is repeated only if one gives another value.
- **Blockers are bit masks** in the fixpoint. A join is one `|` and a comparison one `==`, where both walked sets of up to 2,600 blockers. A status lists at most 8.
- **A step's JSON is kept without its position,** for each operation. A line that is inserted above it costs one concatenation.
- **The rollout reads excerpts** of the reports in memory, as the gate does, and looks at each distinct blocker once.

## Sets of blockers

The tangled company has 803 distinct sets of 2,598 blockers. One more collision joins most of them, so each such edit stored nearly all again.

| Layout | Entries |
|---|---|
| Each set in full | about 700,000 |
| A set names one other set, and lists the rest | 10,548 |
| A set names any of the 8 most cited sets | 9,731 |
| Any of the 32 most cited. Chosen | 6,580 |
| Any set | 3,820, in 14 times the time |

Names that stay when a set's content changes would store less still. They were rejected: the gate and users' programs rely on two identifiers differing exactly if the sets do.

## Results

| Tangled company | Before | After |
|---|---|---|
| Report of an edit, mean | 3.0 | 0.20 |
| Fixpoint | 0.30 | 0.08 |
| Stored kB, p50; p90 | 141; 3,765 | 85; 202 |
| Cold report, in the planner's own process | 48 | 7, and the rest in forks |
| Resident MB, from the base to the last edit | 1,603 to 2,876 | 1,318 to 1,471 |

Reports equalled those of the earlier code, with sets expanded, on the base and 16 edits at scale 0.25.

## What went wrong

- Two derived relations got the same name, and shared their entries. Eight hazards were lost. The comparison of incremental with fresh reports could not see that, since both were wrong. Only the comparison with the earlier code did. A duplicate name is now an error.
- With its parts as members, a rendering no longer equalled a fresh one with the same bytes. The parts are now excluded from equality.

## Left

- A run's list of pages grows with the model, by 32 bytes a page.
- An obligation holds positions, so a line above a faulty wide handler stores its findings again: up to 8.5 MB before compression.
- If one of the rollout's runs ends in a fault, its report is decoded whole.

## An edit that blocks thousands of obligations

Removing a forward from the tangled company of seed 7412 makes the rollout's mixed model block 4,200 obligations, each of which then gets `assuming_steps`. The run took 27.6 CPU-seconds in the planner's process, in single runs on a busy machine.
Computing those steps in forks took it to 19.1, and not decoding them for the rollout, which never reads them, to 15.4. Not computing them for a mixed model would be better, and needs sections that are kept apart for such runs.
