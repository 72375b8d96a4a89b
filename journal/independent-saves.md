# Saving each partition on its own

## The problem

With a death every 3 s, a search on 64 workers stalled at 1.3e9 of 2e9 states ([churn.md](churn.md)). A checkpoint needed all
512 partitions to be saved twice within one epoch, and until it committed, every death replayed all states since the last one.
In the simulator, 2 of 11 seeds of a counterexample under churn took over 3 times as long as without faults.

The earlier diagnosis, that restoring a partition takes too long, does not explain why 16 partitions for each worker gained
nothing. A chain has one segment for each checkpoint, and moved one segment for each round trip and fsync. That time does not
depend on the partition's size, and the commit waited for it twice: for the restore, and for the copy to a new replica. This
explanation comes from reading the code; the old protocol was not profiled again.

## Options

| Option | Decision |
|---|---|
| Keep global checkpoints, and speed up the transfers | Not built. The slowest of 512 saves would still have to fit between two deaths. |
| Restore in the background, and queue a partition's batches meanwhile | Not built. A save would have to hold that queue, which is 6.8 times the states, and the other workers wait only for the restore of one partition. |
| Independent saves, with a base only from cuts without a replay | Built first. In the simulator one seed of 12 took 36.6 s instead of 9 to 12, and a death every 0.5 s stalled: once a replay is as long as an epoch, no base advances, and each death begins it again. |
| Independent saves, with two bases for each cut | Chosen. A partition that is no target of the replay takes the expanded counts, and a target the progress of the replay. |

The global checkpoint is in commit 34d13c1. Its removal also removed the flags that requested it, the epochs that only replayed,
the rollback of a log in memory, and the mode in which every failure rolled all partitions back.

## The simulator

12 workers search a grid in 5.2 to 6.2 simulated seconds. Saves are 1 s apart.

| Case | Global checkpoints | One base for each cut | Two bases |
|---|---|---|---|
| A counterexample, 7.4 s without faults, with a death every second | 10 to 26 | 8.7 to 18.5, and 36.6 | 8.6 to 12.7, in 12 seeds |
| A proof with a death every second | 10 to 16 | | 6.0 to 7.9, in 4 seeds |
| A proof with a death every 0.5 s | | unfinished at 40 | 16.0, 17.7, 18.0 and 31.6 |

Counterexamples gain from two changes that were not measured separately: all logs are saved when the scans begin, so a later death
loses no predecessor, and after a loss the later rounds alternate with the earlier ones, instead of following all of them.

Those figures precede the changes of the next section. With them, the counterexample takes 5.7 s without faults, and 6.9 to 13.3 s in 11 seeds with a death every second.

## A death every 3 s on 64 workers

Groups of 8 virtual machines of 8 cores searched 1,968,421,738 states, which takes 58 to 67 s without a fault. Every run that ended had the same digest.

| Change | Million states/s, or seconds | Where an epoch of 3 s went |
|---|---|---|
| Independent saves | 7; unfinished at 260 s, but never stalled. With 16 partitions for each worker, 2 | 0.8 s of restoring, and 1 s of rounds in flight that the next death discards |
| Rounds of 1 MiB instead of 4, full rounds verified at once, no barrier after the first round, 1 million restored states for each worker instead of 4 | 15 in the first minute | 0.7 s of download, and 0.4 s of loading |
| No fsync before a downloaded chain is loaded | 162, 186 and over 200 s | The download still took 0.8 s, also for a quarter of the size |
| Restore at the replica; a spare becomes a replica first | Unfinished at 200 s, three times | Moved partitions had bases from the middle of a replay, and began it again |
| The base of a target never goes back; only live partitions are chosen to move | 1.89e9 states after 145 s. With downloads instead, 1.70e9. With saves every second, 1.83e9 | 0.9 s of loading 3.6 million states |

The last row is one run each, stopped at 145 s, and the four changes of the second row were not measured separately. No run of the final code ended on
these machines. What remains is the loading of one partition, for which all workers wait. 16 and 32 partitions for each worker shortened it to 1.1 s with the
download, and gave no higher rate.

Two changes cost something elsewhere, and now apply only where they gain:

- Rounds of 1 MiB took 8 workers on 8 machines 43 to 47 s instead of 32 to 38. They are used after two deaths within 6 s.
- Moving a partition twice took the simulator over 25 s with a death every 0.5 s, in 4 of 4 seeds, against 16 to 32 s. Small partitions are therefore downloaded.

## Slow machines

The previous detector counted the reports that waited for a machine. Some machine is always the last, so it excluded a healthy one in 3
of 10 runs, and a capped link made its peers late too, so it needed up to 56 s. The new one asks two separate questions.

- *Is the search held up?* The median machine must be idle in 80% of its reports. Healthy workers are in 55 to 75% on 63 machines, because relaying counts as idle.
- *By whom?* A batch is late if its sender had reported it a tick before its recipient still lacked it. That blames the link, and not a sender
  that was itself waiting. In the simulator the capped machine had late links to 5 of 5 others, and the others to 1 or 2.

A wrong guess: counting a worker as idle only while it has a frontier. Behind a slow link a level is smaller than the window of rounds, so the waiting
workers have none, and nothing was detected.

On 64 workers, a link of 200 Mbit/s was found after 10 to 13 s, and the search took 81, 81 and 82 s. A disk of 100 operations a second was found after 7 s: 68, 75 and 78 s.
No machine of 8 workers without a fault was excluded in any run. One run on 8 machines of one worker, with small rounds and a threshold of 60%, excluded a processor on 6 samples; a window now needs 12.

On 496 workers the capped link was found only after 75 s, and the search had 1.27e10 of 1.33e10 states after 193 s. The rule then demanded late batches toward half of
the machines, which 62 machines probably did not reach in one window. It now demands six. That was not measured.

## Seeded faults

Of the six faults that survived the tests of the previous protocol ([promise-checker.md](promise-checker.md)):

| Fault | Now |
|---|---|
| The cut is recorded before the replay is added | Caught: a second replay begins before the end of the first, and its epoch ends before a verified cut |
| Totals of a cut are not compared | Caught: a batch is lost, and a new epoch then resets the totals |
| Tracing scans no later rounds; tracing detects no cycle | Caught with scripted answers |
| A resident partition does not count as lost | No log is rolled back in memory any more. Its twin, a moved partition that is no target of the replay, is caught |
| The summary of a replayed chunk is ignored | Harmless now. A replayed state is counted by a verified cut, and the report of that cut carried its findings. Dropping those is caught |

Six more faults were seeded in the ledger, by its author. Random overlapping failures caught five. The sixth, a base that still counts the
lost end of a restored log, needs that log to grow again in another order, and has a direct test.
