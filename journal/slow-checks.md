# A pull request behind the work of its base

**Problem.** One expensive obligation on the main branch made every pull request wait for its deadline of 100 s. A run skipped a
check only after it had passed a deadline in a *finished* base. `submit --base DIR` and the CI jobs submit their base again, an
incomplete report is never reused, and so that base was always running. The jobs even waited for it, to learn whether it was valid.

## Which run decides

| Option | Verdict |
|---|---|
| Cache the timeout, for every run | Rejected before: an outage of the workers would poison the cache, and a plain `submit` must try again. |
| Skip every check that the base shares, at once | On an empty cache, a report would be almost all unknown. |
| Mark the base's submission, and let it skip the checks that are known to be slow | Designed, and not built. If the edit is in the slow handler, the base has no verdict for it, and a new double charge exits 4 instead of 1. Only the edit's run knows which checks the two share. |
| **The edit's run skips, and a stand-in of the base follows it** | Chosen. |

The planner finds the shared checks by loading the base, which costs as much as one small edit. The stand-in is created by the
first comparison that needs it, with a key made of the base and the skipped checks. Storing it with the run would have needed
another write, also for each run of a shared job.

A check is slow after 10 s of search. With 5 s, a wide handler on two workers would be missing from reports that only needed to wait a little.
The first version counted only the time in which a check had a worker. With two workers, one partitioned search holds both, and the other
checks of the hot operation never became slow. They now age while a slow check has the workers.

A run still waits for a base that is merely large, as after an edit of a topic: its report needs those results.

## The revert that was queued for 89 s

It was no fault of the queue. The benchmark's revert repeats the content of an earlier edit, here that of a topic, and so shares the job of
that unfinished run. It needs the same thousands of checks.

A small run could wait behind a large one in a planner, though. Each evaluation of a large run holds it for up to a second, and the pool
chose by the number of runs alone. It now prefers a planner without a run of 200 or more checks. That change was not measured by itself.

## Undoing the previous edit

A planner updates the plan of its last run. Two pull requests differ by both their edits, so each paid for undoing another's. An idle planner
now loads the base of its last run. These are CPU times in ms of one pipeline on a busy machine, for 150 edits of the day's mix with four times
its share of the busiest topic, and a checker that proves everything at once.

| Edits other than those of topics | p50 | Mean | The six slowest |
|---|---|---|---|
| After the previous edit | 68 | 138 | 1,074 to 1,311; four of them followed an edit of the busiest topic |
| After the base | 55 | 63 | 129 to 211, and one of 1,098 after an edit of a wide handler |

The return to the base took 29 (p50) and 84 (mean) after all edits. A planner under full load is never idle, and so pays nothing.

## Checks before the first evaluation

The checks of obligations are known once a run is planned. Those of dependencies need the first evaluation, which takes seconds after an
edit of a topic, while the workers idle. The obligations now start first. These are times in the service, with one planner and four workers, in three alternating
rounds on a busy machine, for the company without wide handlers.

| | 50 ordinary edits: p50 in ms | The busiest topic in s |
|---|---|---|
| Before | 78, 66, 75 | 8.9, 8.4, 6.8 |
| After | 70, 86, 78 | 7.9, 7.9, 5.7 |

I expected 10 to 15 ms for an ordinary edit. The second read of the cache takes that back, so only a run with 100 new checks does this.

The summaries of services need no verdict but for their blockers. They are now memoized for each version of an operation's steps, which took rendering after an
edit of the busiest topic from 860 to 340 ms of CPU, and a large run encodes them while its checks run. With real checks, the last step of two such edits then took 470 ms
each, against 627 and 636.

## Two servers on an empty cache

Each server schedules its own checks on the shared workers, so both ran all of them.

| Option | Verdict |
|---|---|
| One server waits for the other | Removed earlier: it held runs for up to 120 s. |
| Workers merge equal checks | A check would have to reach the same worker from both servers. |
| Each starts at a random offset, and reads the other's results | Not built. Once one catches up with the other, they run the same checks side by side. |
| **Each shuffles blocks of 16 checks, and reads the other's results every second** | Chosen. |

Two different runs of a tenth of the company started together, on two servers with four workers, on a busy machine. The versions alternated.

| | Checks run, of 1,411 | Seconds |
|---|---|---|
| Before | 2,821; 2,817; 2,821 | 22.1, 22.8, 21.9 |
| After | 1,518; 1,589; 1,615 | 16.6, 15.1, 15.5 |
