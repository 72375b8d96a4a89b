# One fault at peak load, and a soak

## Questions for separate machines

The machine of the other measurements is shared, and cannot cut a node off. Neither question was measured since the planner got its template and its forms.

1. At full size and peak load, does a pull request take over two minutes or get an unknown when one server, one machine of workers or the store's leader is killed, paused or cut off?
2. Which process still grows after 30 minutes of uneven load with such faults?

The smallest deployment that survives each fault has three store nodes, two servers and two machines of workers.

The first run saturated the servers, so it could not tell a fault's cost from the backlog's. The second gives each fault a load of its own, and then runs the soak.

A server of 8 GiB was added later, to see whether ten times the company gets [a clear refusal](bug-model-exhausts-planners.md).

## Ten minutes of peak load

Three store nodes of 2 cores, two servers of 8 cores with the default 4 planners, 18 workers on three machines, and one token. Seed 9701 with flows, at `2c00f6f3`: 2 runs/s, and each minute a burst of 10 runs/s for 10 s
with a fault of 20 s in its middle. The machines' speeds vary, and each figure is one run, in seconds.

| Minute, and its fault | p50 | p99 | Slowest | Planners' CPU a run for the plan | Mean wait in the queue |
|---|---|---|---|---|---|
| None | 2.4 | 57 | 67 | 0.6 | 0.2 |
| The leader is cut off | 13 | 40 | 47 | 1.7 | 4 |
| A server is killed | 13 | 59 | 60 | 1.4 | 10 |
| Workers are killed | 13 | 33 | 58 | 1.5 | 7 |
| The leader is killed | 15 | 51 | 73 | 1.7 | 5 |
| A server is paused | 31 | 76 | 96 | 1.8 | 15 |
| Workers are paused | 34 | 85 | **142** | 1.6 | 17 |
| The leader is paused | 40 | 91 | 104 | 1.8 | 21 |
| A server is cut off | 46 | 103 | 107 | 1.7 | 22 |
| Workers are cut off | 33 | 70 | 74 | 1.8 | 17 |

No fault caused an unknown, and no seeded bug was missed. Two checks of the base ended at a limit, and so did one of an edit.

**Where the time went.** The servers computed for 71% of the time, nearly all of it in planners, and the workers for about a third. The limit of this deployment is 8 planners ÷ 2.4 CPU-seconds a run, or 3.3 runs/s, which is the offered rate.
So the backlog of each fault stayed. The token also reached its share of the queue, and refused clients waited for up to 78 s outside the service.

**Why a run became three times as costly.** The first guess was that wide runs restart and repeat their work. That was 178 s in all, against 4,844 CPU-seconds. The cause is the age of the base.
The benchmark bases an edit on the last merge that it does not conflict with, and after some minutes most busy services have been merged:

| Merges behind the main branch, after the first minute | Runs | Mean CPU-seconds of a planner |
|---|---|---|
| 0 | 778 | 0.9 |
| 1 to 9 | 59 | 1.4 |
| 10 to 39 | 240 | 2.7 |
| 40 or more | 654 | 3.7 |

A planner holds one version of each query, so it undoes each missing merge, and then does it again. Keeping planners for old bases was not tried.

**The late run** edited the busiest topic. A saturated server had not ended it 100 s after its admission, when that server was cut off, and the other needed 30 s. Nothing stores a plan, so that work was lost.

## One load for each fault

Seed 9702 at `dd976039`, with 110 s between the starts of two loads. docs/performance.md has the table: of 2,004 runs, p50 was 11.5, p99 57 and the slowest 88.
The client fell behind in the last four loads, probably because it generated the edits of the soak and checked reports meanwhile. They began 12 to 28 s late with a larger burst, so they overstate their faults.

## The soak

It followed on the same servers, and docs/reliability.md has its figures. Its edits share one base, or a merge queue of up to 8 on it, and the servers kept up at about the mean rate that had saturated them.
At its end each server had 81 open files and each machine of workers 1 MB of data, and no server logged a traceback. The store did grow, [by its snapshots](bug-snapshots-fill-the-store.md).
No planner reached its limit, so the soak does not show that their memory levels off.
