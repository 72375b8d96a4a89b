# Waits without a limit

- **Found by.** A reading of the service by a model, as leads. None was seen in use; each test shows
  its case.
- **Symptom and cause.**
  1. A paused planner held its runs, their deadlines and cancellations, and publications for 600 s.
     The timeout had to allow for the longest load of a model.
  2. Below 16 workers, one partitioned search ran at a time, so another submitter's waited for up
     to its whole deadline.
  3. With few workers, all could rank one server higher, and the other never got a long slot.
  4. Runs of an hour could hold every isolated planner, and a run has no deadline while it waits.
  5. A client that stopped reading a download kept its share of the server's memory for ever.
- **Fix.**
  1. A planner is polled while it is idle too, and is killed after 20 s in which it neither answers
     nor uses the CPU, with its children.
  2. A submitter without a lease may open one while fewer than four are open. Taking turns was
     rejected: segments expire after 10 minutes, so two long searches could both fail to end.
  3. A server without any long slot for 5 s asks one worker, always the same, for the highest rank.
     New random ranks at intervals would keep moving the partitions of both servers.
  4. Runs with more than the default deadline leave one isolated planner to the others.
  5. Each block must be read within 120 s.
- **Cost.** Two partitioned searches on a small cluster share its memory.
- **Not fixed.** On SQLite, a server that is paused in a write keeps the file's lock. Only its death
  releases that, and a server must not kill another. During a cold start, large runs can fill the
  planning slots until the model is loaded; [a later fix](bug-cold-start-blocks-small-runs.md) ended that.
- **Test.** `tests/service/test_planners.py`, `tests/service/test_connections.py`,
  `tests/cluster/test_scheduler.py`, `tests/cluster/test_pool.py`

## Tests that had been narrowed

The test of a death in every checkpoint interval had exceeded its limit of three times the undisturbed
time on 2 of 11 other seeds. With [independent saves](independent-saves.md), seeds 3 to 13 take 1.2 to 2.4
times, for the proof and for the counterexample.

The simulator's slow link had been lowered from 150,000 to 40,000 bytes a second, at which it is excluded.
A test now holds the faster link to the same limit of twice the time: it takes 1.39 times, without an exclusion.
A link of 80,000 takes 2.2 times and is not excluded either, which is an expected failure.

A later attempt judged links when the median machine is stalled for 60% of the time instead of 80%. The test's seed then took 1.66 times.
Seeds 0 to 5 took 1.44 to 2.28 times at 80,000 bytes a second, and 1.50 to 3.16 at 60,000. In seed 5, whose routes have three hops, the slow
machine was late toward only two others, below the threshold of three, so it was never excluded. The change would have passed the test and
left the fault, and its false exclusions on real machines could not be measured, so it was withdrawn. A fix needs the latency of each link in the workers' reports.

The pipeline's random models had lost reads by prefix and continuing subscribers. Without that filter, seeds 26 and 36 took minutes on a busy machine.
`tests/differential/test_unfiltered_models.py` therefore runs the same six properties on unfiltered models within low limits. It compares 372 of 384 cases, and the others reach a limit.
A review, by a model, found that only 5 of those 64 seeds have an omitted feature, and that the only continuing subscriber reaches a limit. A second test therefore selects seeds by feature.
It compares three models with a read by prefix on all six properties, and one with a continuing subscriber on five. Cached verdicts after edits are still not compared for the latter.
