# A run is an overlay of a pinned base

## Problem

An ordinary edit of the generated company cost the planner 0.48 CPU-seconds at the median and 1.23 on average, against a budget of 0.04. Part of that grew with the company: each run copied or scanned tables with an entry
for each service, channel or derived relation, and the garbage collector walked the whole heap.

All figures are from one process on a busy machine, in single runs with seed 1.

## Roofline

The median edit needs one file parsed and one service compiled (10 ms), about 25 lint queries (50 to 70 ms), and one section encoded (under 20 ms). Only the first is bound by a library. The lints are Python, and are half of what is
left, so 40 ms needs fewer or cheaper queries, and no further change of the planner's structure reaches it.

## Changes

| Change | Effect |
|---|---|
| A context reads projections of other services, and not their profiles. Its doubts are derived relations. It is kept if only lints ran and found the same hazards | contexts, mean: 0.42 to 0.08 s on the tangled company |
| The derived relations of a run are an overlay of its parent's | no copy of their entries; not measured alone |
| The differences of two models are found by `map` and `compress` over identities | still linear, but without Python code for an unchanged service |
| The loader checks only the calls of changed services | 0.01 s for a load |
| The base is pinned as a parent | a run does not undo the edit of the one before |
| The collector runs only while the planner is idle, and never over the first large model | 0.055 s for each run before |
| The checks of an edited service start before its lints, since no check depends on a hazard | the two overlap; not measured alone |
| The services with the longest operations are planned first | the longest checks of a cold run start first; not measured alone |
| The descriptions of 64 or more new services are computed in forks | cold report: 29 to 3.7 s in the planner's process |
| Plans that no kept run uses are dropped once they are 300 | before, up to five versions of each service stayed. Over 3,200 edits at scale 0.14, the MiB after each quarter are now 169, 509, 766, 902 and 903 |

Together, with faster lints from the same period: p50 0.48 to 0.155 s, mean 1.23 to 0.31 s, slowest 13.9 to 3.1 s. A comment costs 0.01 s.

## Wrong guesses

- **A cluster multiplies the cost of a run.** It does not. The planners of a cluster used 1.22 CPU-seconds for each run, and one process 1.23. The earlier comparison may have set a mean against a median.
- **Lints of an edit should run in forks whenever an estimate says that they are long.** On a busy machine the estimates forked for 40% of the edits or more, and p50 rose from 0.157 to 0.186 s. The planner now runs queries for 0.1 s, and forks only if
  0.5 s or more remain at that rate.

## Left

- Plans are keyed by service. An operation's checks, lints and descriptions are reused, but its service's context and groups are built again.
- The lints of a topic's publishers read all its subscribers. A new subscriber therefore runs more queries in a larger company: 22 and 72 at the two sizes of `tests/pipeline/test_edit_cost.py`, which does not count them for that edit.
- 40 edits at scale 3 cost 0.18 s at the median and 0.37 on average, against 0.155 and 0.31 for another sample at scale 1.
- Only one base is pinned. Four more recent runs are kept.
