# Measuring ten times the model on several machines

docs/performance.md has the final figures. This entry has the trials before them, and the changes to
the benchmark that they needed. Each figure is one run, on virtual machines whose speed varies.

## The problem

The targets at ten times the size had been tried only on one busy machine, at a tenth of the rate. The
benchmark could not do more: it made a checkout of 9,000 hard links for each of 1,000 runs, printed its
results only at the end, and started every `submit` process on one machine.

## The benchmark

| Question | Options | Choice |
|---|---|---|
| Checkouts | One for each run, at 0.5 s each; or a pool whose members get an edit and then lose it | The pool, with one member for each run of a burst |
| Filling the pool | Threads that call `os.link`: 105 s for 75 checkouts, probably waiting for the interpreter lock; or `cp -al` | `cp -al` |
| Splitting the load | A coordinator that hands out runs; or equal plans from one seed, with agreed start times | Start times. They need no protocol, and a fault can be scheduled against them. A late phase shows as launch delay |
| Report format | JSON, which is about 100 MB; or text, which fetches only the changed services | Both. They differ by 0.7 s of the client's CPU, and text needs an untimed download for the checks of verdicts |

One seeded bug had a wrong label. A lock that can expire is harmless around a single publish, which
cannot interleave with anything, and a search without rules or reductions proves it. The bug list now
omits that case. The generated files and edits are unchanged.

## Trials

| Commit, seed | Deployment | Load | Empty cache | Ordinary edits: p50, p99, maximum | Busiest topic |
|---|---|---|---|---|---|
| 7d3e0cc, 2 | 2 servers of 6 planners, 64 workers, 2 clients | 2 runs/s, bursts of 5; one of two shards | 97.2 s | text, 50 s later: 3.5, 74, 74 s; then JSON: 2.0, 7.8, 7.8 s | 55.5 s alone, 67 s under load |
| 4d6be15, 3 | 8 servers of 4 planners, 128 workers, 8 clients | the full rate | 52.6 s | text: 1.2, 4.7, 20.0 s; JSON: 2.9, 10.8, 22.6 s | 32 to 47 s under load |
| The same, with a server cut off 4 s after the burst | | the full rate | | text: 1.2, 4.5, 10.2 s | 32 s |

**The first trial.** The empty cache spent 20 s in one planner before the first check, 30 s with the
server's process at 90% of a core, and 40 s between waves of checks. Of that process's samples, 27% were
inserts of cached results, one statement for each row. The edits then met 11 cold planners. Each read all
results from PostgreSQL through its server's one event loop, so runs on cold planners took 20 to 57 s, and
those on warm ones 0.3 to 4 s. cold-starts.md has the remedies.

A repeat between the two trials is void, because the checkouts were ready 100 s late.

**The second trial.** Some ordinary edits waited for 10 to 19 s in a server that also ran an edit of the
busiest topic. With JSON, 8 client machines were nearly saturated in the burst, so the final runs have 12.
The JSON figures of the trial and of the final runs therefore do not compare.

## What remains

- In the final runs, single ordinary edits still spent up to 18 s in a server without any fault, and up
  to 42 s with one. Moving runs away from a blocked planner did not remove that tail.
- The store's failover is the largest cost of a failure. The new leader was promoted 13.5 s after the old
  one was cut off, in both runs.
- An edit of the busiest topic takes 32 s or more even while most workers are idle. It was not profiled.
- Seed 12 submitted to its empty cache 20 s late, because its client was still preparing. Its time is
  unaffected, but two servers that were sampled 15 s before its first phase had no warm planner yet.

## With default requirements and wide handlers

The model has 4,200 services in 78 MB, 88,596 obligations, and a report of 215 MB without findings. A checker that proves everything at once stood in
for the workers, so these figures show the service alone. One server had three planners, on a busy machine.

| Work | Seconds |
|---|---|
| Empty cache | 91 and 117, of which 50 and 72 before the first evaluation ended |
| `submit --base` of a comment: text; JSON | 0.77; 1.05. Reading and hashing 9,000 files take 0.34 |
| 5.5 runs/s of the day's mix, through the API | p50 0.80, p99 21, slowest 28 |
| The same, after the change below | p50 0.67, p99 6.1, slowest 26 |

The p99 of 21 s was that of small runs. Each waited for its checks in a planner that then took an edit of the busiest topic, and computed for 23 s
without a pause. A run whose load took over 0.2 s now waits, at most as long again, for the small runs of its planner to end. They are still held by the load.
Each row is one run, and the second drew one edit of that topic where the first drew two.

The target of 10 runs/s with bursts of 50 was not run. The edit of the busiest topic misses its p99 of 5 s by itself.

## Questions for separate machines

One machine holds neither the checks of the tenfold company, about 17,000 CPU-seconds, nor four servers with planners of 7 GB.

1. What rate do one, two and four servers sustain, and which process limits it?
2. How long does a new server take to serve runs, and do runs wait for it?
3. What is the p99 while one machine is dead, paused, slow or cut off?
4. Does the memory of a planner level off, and how much of it do forks share?
5. Does the rate hold at ten times the capacity?
