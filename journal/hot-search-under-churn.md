# 10^10 states on 1,000 workers, with a death every 3 s and a slow machine

The target is 120 s, through `submit`, beside pull requests, with the count and digest of the run without faults. It had never run.

## Questions for many machines

One machine has no tunnels, no three-hop routes and too few cores for 25 rows. So:

1. On 32 machines of 8 cores, through `submit`: where does the time go without faults, and what does each death cost?
2. On 125: does the job end within 120 s, with the count and digest of the run without faults?

## Method

The job is the idempotency of `benchmarks/hot_operation.yaml` with `--no-rules --no-solver --no-reductions --no-cache`. With `key: "'main'"` in place of
`key: input.account_id`, each list of inputs is one leaf, so every death hits the one large search. Bounds are inputs, concurrency, retries, redeliveries.
Each virtual machine has 8 cores and 8 workers, of which the search may lease seven eighths. One more runs the server, SQLite and the clients.
A death is a SIGKILL of a random worker every 3 s, which its supervisor restarts. The slow machine has a link of 200 Mbit/s. The pull requests are
one a second of `benchmarks.pull_requests --scale 0.25 --seed 8801`. `hot-search-tracing.py` measures each worker, and `hot-search-table.py` sums that up.

## Before: 256 workers, 3, 3, 3, 2, 1,815,004,549 states

It took 56.3 s without faults. With a death every 3 s it had 9.5e8 states at its deadline of 60 s. In the 20 s of the widest levels:

| Share of the workers' time | Expanding | Inserting | Sorting, compressing, relaying | Sockets and TLS | Disk thread | Waiting for rounds or states |
|---|---|---|---|---|---|---|
| Without faults | 8% | 13% | 17% | 24% | 3% | 37% |

- **Routing cost twice as much as the search.** A state took 2 µs of processor time, and 0.4 µs in one process.
- **The workers waited for slow machines, not for the barrier.** The host took 25 to 50% of the time of 8 of the 32 machines, for a minute at a time. Those hardly waited.
- **A death cost about 1 s,** and the small rounds that should have made it cheap cost a further third of the rate.
- **A nearly empty round took 0.1 to 0.3 s,** and a leaf has about 60 levels. So each leaf took 8 s or more.
- **A new epoch reset the detector of slow machines,** which needs 6 s. Under churn it could never have fired.

## Options

| Option | Decision |
|---|---|
| Batches that run ahead of the rounds, which only mark cuts | Not built. The slow machines were busy already, and would have got more and smaller messages. |
| Drain the rounds in flight around a dead worker, without a rollback | Not built. It needs a second exchange and targets for each route. The cache below gains most of it, and changes no invariant. |
| Remove duplicates among the successors of one state | There are none. |
| An owner hash without the attempts | Chosen. three-hops.md had estimated that it saves under half of the traffic. That was wrong: 86% of the successors at 3, 3, 1, 1 change only attempts. |
| Insert those successors at once, not with their round | Chosen. The leaf of two inputs ends in about 25 rounds instead of 67. |
| Choose its bits by random walks (`hot-search-mask-by-walks.py`) | Lost. Walks saw about 10 values at a time where the search has 227,000, since few values have most paths. |
| Count the values in a beam that prefers new ones; in one that keeps one state for each value | 24,491 and 40,182 of those 227,000. The second was chosen. |
| A mask with subsumption | Lost. A leaf of `hot_running_balance` sent as many states, and logged 197,178 instead of 129,777. |
| Cache the sent successors of each range of a log | Chosen. A rollback and a replay then need no kernel, so rounds keep their size. The replay takes 1 to 2% of the time. |
| Steal states under a mask | Not built. The thief would send back six successors for one saved expansion. Partitions move instead. |
| Promote the last leaf of a search first | Not built. It would save the 6 s of the leaf of two inputs, and delay a counterexample in that leaf without limit. |

## Each step

Each cell is one run. The machines of the first row were others, and slower. Changes within one row were not measured separately.

| Code | Workers | No fault | A death every 3 s and the slow link |
|---|---|---|---|
| Before | 256 | 56.3 | 52% of the states after 60, without the slow link |
| Mask, cache, moves, one frame of reports for a tick, a compressed topology, digests that outlast an epoch | 256 | 25.7 | 34.1 |
| The same at 3, 4, 5, 1, with no move during a replay. The mask had to include one attempt | 1,000 | 92.6 | |
| A mask without any attempt, also for the small leaf; a busier machine is excluded; fewer epochs for moves | 1,000 | 55.1 | 81.7 |
| No such exclusion at the end of a search | 1,000 | | 77.4, 69.7 |
| The same with the model unchanged at 3, 3, 3, 2: 9,523,529,330 states, in five large leaves | 1,000 | 67.2 | 97.3 |

All five runs at 3, 4, 5, 1 had 11,101,632,341 states and the digest `96fae0b7872986a4`. The other runs also agreed with their counterparts. The runs of 55.1
and 67.2 s had the company's empty cache beside them, and the last four with faults had the pull requests. Those had 23 to 32 deaths, of which 18 to 24 ended an epoch.

Wrong guesses on the way:

- **Moves would take care of a slow machine.** One machine was three times slower. It held up every round, and then worked alone for the last 12 of the 92.6 s.
  Eleven epochs for moves cost a second each, and three of them moved nothing. Among 125 machines, excluding one is nearly free.
- **A machine that stays busier is slow.** At the end of the run of 81.7 s, that excluded 13 machines that were only finishing.
- **Moves are free while deaths begin epochs anyway.** On 256 workers each epoch moved more, no replay ended, and the rollback grew to 2e8 states.

## Where the time goes: the run of 77.4 s

**The limit is 5 s:** 1.11e10 states at the 0.4 µs of one process, on 875 cores. A partitioned worker needs 0.7 µs at best, which gives 9 s. The run takes 15 times the first.

| Phase | Half of the machines had finished after | 90% | The last |
|---|---|---|---|
| Admission, and 3 s alone on one worker | | | 3.1 |
| The leaf of two inputs, 17 million states | 8.4 | 8.4 | 8.6 |
| Promotion, context and first round of the large leaf | 11.7 | 12.0 | 12.1 |
| 95% of a machine's expansions | 62.2 | 66.2 | 69.4 |
| The last round. A death at 75.4 s voided the previous one | 76.4 | 76.4 | 76.4 |
| Each death, from the new epoch to its assignment | 0.3 to 0.6 | 0.3 to 0.6 | 0.3 to 0.7 |
| The same to the end of its first round | 0.6 to 1.4 | 0.7 to 1.5 | 0.8 to 2.1 |

| Share of the workers' time | Computing | Routing and sending | Disk thread, besides | Waiting for an assignment | For its first round | For later rounds | Without a frontier |
|---|---|---|---|---|---|---|---|
| From 10 to 60 s | 26% | 31% | 2% | 16% | 5% | 15% | 6% |
| The whole run | 21% | 27% | 2% | 17% | 6% | 11% | 21% |

The workers of excluded machines, 3% of all, count as waiting for an assignment. The server's thread was busy for 65 to 86% of the time.
The 60 pull requests that ended meanwhile took 0.6 s in the service at the median, and 3.9 s at most. In the other runs the slowest took 5.4, 8.5 and 12.8 s.

**The last ones had more work.** They had inherited partitions, and held 9 or 10 with 17 to 18 million states, against a median of 12 million. Three machines were excluded
for their processors after 24 s, and the slow link only after 37 s.

## What stands in the way

- **Each death stops everyone for 0.4 s, and the rounds need 0.6 s more to fill.** One server thread sends and receives three messages for each worker.
  It is also near its limit, so 2,000 workers would need reports that are merged in each row.
- **No partition moves under such churn,** since some replay is nearly always unfinished. That leaves the tail of 15 s.
- **Leaves run one after the other,** each with about 6 s of narrow levels and set-up. With five leaves, workers lacked a frontier for half of the time.
- **Sockets take 14% however little is sent:** a round is 32 messages for each worker, at 0.3 ms each.

## Two faults that the tests found

- In seed 20232 of the simulator, a log had to be downloaded over a cut link while a trace was rebuilt. Accusations are ignored then, so five timeouts gave an unknown.
  A timeout now suspends the accused.
- A slow link was excluded late, since one window in which its peers were late too began the count again. Being late toward the most machines now counts too.
  In 20 simulated runs the exclusion took up to 6.2 windows before and 3.1 after, and ten runs without a fault excluded nothing.
