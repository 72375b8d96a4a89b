# A cold plan overlaps its checks, and runs its lints in forks

## Problem

An empty cache of the generated company took 125 to 207 s on 32 cores. One process planned every service before the first check started, and the lints were most of that: 29 of about 75 CPU-seconds before the report. On
the tangled company they took minutes, during which the workers were idle.

## Changes

| Change | Measured |
|---|---|
| A rule's proof that serial runs contradict is not searched again | 63 checks: 380 to 21 CPU-seconds, in the prototype |
| A search of the solver is not repeated at its limit | 15 checks: 301 to 231, in the prototype |
| Serialization keeps its formula across findings | 15 checks: 190 to 91, in the prototype |
| The checks of a service start while later ones are planned | not measured alone. With the three above, an empty cache of seed 5101 took 87 s on 32 idle cores, in one run |
| The lints of 200 or more new operations run in up to 8 forks | tangled, scale 0.25, 4 shared cores: 14.9 to 7.8 s, and 14.7 to 3.4 CPU-seconds in the planner. Single runs |

Two more reductions of the prototype, for long lists of inputs and for pollers, were not needed, and nobody has reviewed their soundness.

A fork returns its queries with the derived relations that they have read. Without those, a later edit would not find the queries to repeat. Each fork derives the shared relations again, which doubled the lints' total CPU time on the
generated company. Sending the lints to the workers would need the whole model on each.

The forks leave the planner's caches of data flows empty, so the first edits after a cold start do a little more work. That was not measured.

## An ordinary edit on a cluster

Earlier runs under overload cost the planners 3 to 5 CPU-seconds each, against 0.5 in one process. That did not recur: at scale 0.25, with two planners and 1 to 2 runs/s, a run cost 0.30. In a profile of one planner, 41% was in
lints, 11% in the report, 8% in loading and 7% in the check of the rollout. The cause of the earlier figure is not known.
