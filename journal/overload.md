# Throughput that fell as the queue grew, and faults that were not failures

## Problem

On separate machines (3 store nodes, 2 servers, 32 workers), release 0.1.0 broke no safety promise in 45 minutes of faults,
but missed the two minutes of a pull request:

| Condition | Observed |
|---|---|
| 20 `submit --base DIR` a second | p50 223 s. The servers ended 2 to 4 runs/s while the queue was long, and 15 to 19 once it was short |
| 20 runs/s with inline files, from two tokens | 0.05 to 0.25 completions a second; other teams waited 77 s |
| One server cut from the workers | it kept taking runs, which ended unknown after 100 s |
| The store's leader with 20 IOPS, with loss and delay, or cut from the servers only | nearly no progress, and no failover |
| All machines restart | clients that had not reached a server gave up after 10 s |
| Ten runs pass their deadline | their searches went on for an hour, and could not be cancelled |
| One expensive obligation on the main branch | unrelated pull requests took 8 to 80 s |

## Causes

Planners and workers were idle during the collapse. Each cause below was removed alone by an experimental patch, on 8 shared
cores with 2 ms added to each statement. Unpatched, that set-up ended 0.1 to 5.4 runs/s.

| Cause | Its patch alone | What replaced it |
|---|---|---|
| Each long poll made two replicated reads | 450 reads/s became under 10; 0.3 to 10 runs/s | A known run is awaited in memory, and concurrent reads share one query |
| Claims and completions queued behind admissions for 4 threads | a claim waited 0.04 s, not up to 13 s | One batching writer |
| A waiting admission reserved a planning slot | with both above, 1 became 5 runs/s | A claim follows the admissions in their transaction, so nothing is reserved |
| Each "missing content" reply was a rolled-back write | 4 admissions became 2 | Files are verified before the transaction, against pages in memory |
| Equal unfinished runs were not merged | half the executions | Jobs |
| Inline files inserted every blob again | 0.3 became 2.9 runs/s | Known pages are skipped before compression |
| A timer evaluated waiting runs again, up to 73 times | half the evaluation CPU | The interval grows with the run's age |

No single patch sufficed. Removing the admission's scan of the queue, or claiming in the order of arrival, gained nothing. The
replacements were built together, so their own gains were not measured again.

## Decisions

**One writer.** An earlier entry (`service-store.md`) rejected grouping commits, because the store alone did 85 to 101 runs/s.
That measured the store without the event loop. Each statement needs the GIL several times, and a saturated loop gives it up
every 5 ms, so the cost is the number of statements. Separate pools for completions would keep that number. With savepoints it
would grow. Each operation therefore handles all its requests with a constant number of statements, and refuses a request before
it writes for it. If a transaction fails for another reason, its requests run alone.

**Jobs.** Attaching equal runs to an execution in memory would cover one server, and need a lease for each. Instead the equal
runs stay queued, a claim skips them, and the completion ends them in its transaction. A first design shared only complete
reports: ten equal runs that pass their deadline would then have run one after another. Runs share a job only if their deadlines
are equal, and share any outcome but a cancellation.

**The limit of the queue** follows the rate of completions, which servers add up from each other's heartbeats. A count of recent
`finished_at` values would have compared clocks.

**Planners.** Estimated costs and the moving of runs off a blocked planner had no measured gain (`cold-starts.md`), and are gone.
A planner now takes a run only when it has planned the last. Forks stay, because their gain was measured. So does one preload at the
start, without which a restarted server takes runs that a warm one would end sooner. The deferral of runs between two cold servers is
gone, so both can run the checks of an empty cache.

**Deadlines.** The hour of background work had two uses, which are now separate. A publication whose run passes its deadline gets
one ordinary run of an hour. A run does not wait for the checks that passed the deadline in its base. Caching the timeout itself was
rejected: an outage of the workers would have poisoned the cache. A pull request still waits for a base that is running, and
`submit --base DIR` runs such a base again each time.

**An unfit leader.** Deleting the leader's key does not depose a Patroni that is alive: it takes the key again. Patroni's own
switchover starts with a checkpoint on the slow disk. The leader therefore restarts itself, which the store already survives.
Servers need not report that they are cut off, because libpq tries every host, and the standbys count those sessions.

## Measurements

`python -m benchmarks.overload` on separate machines: 3 store nodes of 2 cores, 2 servers of 6 with 4 planners, 32 workers, round
trips of 2 ms. The checker was changing at the time, so the new service ran with the checker of 0.1.0, on that release's company.
Each row is one run. The versions ran in the order new, old, new, and not in three alternations.

| Service | Offered runs/s | Reports/s | p50, p99 in s | p99 of another submitter | Servers' CPU for a report |
|---|---|---|---|---|---|
| 0.1.0, seed 21 | 20 | 19 | 4.9, 11.2 | 6.6 | 91 ms |
| 0.1.0, seed 21 | 300 | 0.5 | 34 reports in 80 s | no report | |
| new, seed 21 | 20 | 20 | 0.39, 4.7 | 3.0 | 57 ms |
| new, seed 21, queue of 60 s, refusals repeated for 0.25 s | 300 | 63 | 20, 26 | 2.7 | 31 ms |
| the same, after 12,000 runs | 600 | 40 | 29, 46 | 5.5 | 42 ms |
| new, seed 22 | 20 | 20 | 0.63, 3.6 | 3.2 | 64 ms |
| new, seed 22 | 75 | 52 | 9.0, 16 | 3.5 | 33 ms |
| new, seed 22, queue of 30 s, refusals repeated for up to 3 s | 525 | 54 | 20 to 23, 29 to 30 | 3.1 to 6.2 | 34 ms |

The benchmark compares with a finished base run, and so misses the base that each `submit --base DIR` submitted again. That is
probably why 0.1.0 has a p50 of 4.9 s here, and not 223 s. In the run at 300 runs/s, the benchmark ran out of edits and left out 28% of
its arrivals; on 0.1.0 it left out 69%, because so many runs stayed unfinished.

The first design lost a third of its rate at ten times the load. My estimate of the causes: after each 0.25 s of refusals from memory,
all submissions of one transaction's time were verified in full and then refused, and 2,000 waiting clients polled 1,000 times a second.
Both were changed together, and the load was also spread over three processes, so the gain of each is not known.

| Fault at 20 runs/s, for the last 40 of 50 s | p50, p99, maximum in s |
|---|---|
| A server cut from the workers | 0.46, 5.8, 13.1 |
| A server cut from everything | 0.84, 6.8, 9.7 |
| A machine of 8 workers cut off | 0.36, 5.9, 8.6 |
| The leader with 20 IOPS; it restarted after 5 s | 0.52, 6.8, 13.3 |
| The leader with 10% loss and 200 ms of delay; it restarted after 6 s | 0.29, 7.9, 9.9 |
| The leader cut from the servers | 0.55, 15.9, 18.2 |

The last is the slowest, because the standbys see nothing until a server's heartbeat has timed out after 4 s. After 15,000 runs, each of
the 8 planners had been replaced once on average, and they held 565 to 866 MB.

With the checker in its state at that time and wide handlers, the same machines ended 3,982 of over 14,000 checks of an empty cache in 101 s, with all
workers busy and the server at a quarter of a core. That run was stopped.
