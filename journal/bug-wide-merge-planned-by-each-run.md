# Each run planned a wide merge again

**Found by** the pull-request benchmark on an independently written company, on 32 idle cores at
`c9def361`. Its 46 pull requests had a median of 62 s, of which 56 s were planning, even for an edit
of a comment. The planners used 2,677 CPU-seconds.

**Cause.** The first edit adds a subscriber to a busy topic, and repeats lints for 18 CPU-seconds
in a warm planner. The benchmark merges it, and 34 later runs contain it. A planner shares its plans
only by a fork of the template. That follows finished runs, and plans their base once more itself.
So each of the 34, and each later merge, became a wide run and planned the same change, without
forks, as the server was busy. The planners were warm, and no memo was lost.

**Fix** (`service/planner/wide_bases.py`). A base is wide once it has planned for as long as any wide
run, or has used as much CPU time with its forks.

- The runs that contain all of its changed files wait, and those that began after it start again.
  Other runs, cancelled ones and overdue ones go on.
- A base may always use forks for its lints, and keeps its planner and its priority for up to 100 s.
  A first version restarted it when other wide runs had taken all room, and then shared nothing.
- When its plan is complete, a fork of its planner becomes the template, and the pool is replaced
  with forks of that. Until the store lists the run as finished, it counts as the latest base.
- A planner keeps the plans of the bases before its last three merges that repeated a second of lints
  (`Planner.pin_base`). A pull request on an older base had spent 22 CPU-seconds undoing the merges.

**Options.** Pages of a manifest are too coarse to tell which runs contain a change, since a few
merges touch the same page. Sharing the plan of a pull request would start earlier, but would replace
the pool for an edit that may never be merged.

**Test.** `test_wide_merge_is_planned_once` counts the completed plans of a merge under five pull
requests.

**What remains.** The later runs still wait for the one plan. A run that edits a file of the merge
again is not recognized, and plans the merge itself. Edits that are wide by themselves are frequent
in that company: at a quarter of its size, 12 of 37 edits planned for over 5 CPU-seconds before
`e4ccd1e4`, mostly in the lints `double-route` and `resend`. The model of both releases repeats the
same queries, and so doubles the cost of an edit that has a rollout.

**Measured** on a quarter of that company, 46 pull requests, 7 cores of a machine at a load of 60 to
110. The times are noisy, and the lints became faster between the rows.

| | p50 | Slowest | Own planning of a run on top of the wide merge |
|---|---|---|---|
| Before | 91 s | 312 s | |
| First version, which shared nothing | over 140 s | | 25 CPU-s |
| Fixed | 24 s | 136 s | mostly 0 to 3 CPU-s |

The benchmark's CPU time of the planners omits those that were replaced, so it is too low after a wide merge.
