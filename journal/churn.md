# The partitioned search under continuous faults

## The problem

Every death rolled all workers back to the last checkpoint. With a death every 10 s, few epochs lived long enough to commit one.
This entry describes the recovery of commit 34d13c1. [independent-saves.md](independent-saves.md) has its successor.

## Options

These were decided by reasoning. Only the first and the last were built.

| Option | Decision |
|---|---|
| Roll all partitions back | Discards the work of every worker for the death of one. It remains the response to reports that disagree. |
| Senders log their batches | Rejected: the logs hold several successors for each state, in the memory that limits the search. |
| Go on from any round that a worker has completed | Rejected: a lost batch would go unnoticed. A cut counts only when its totals agree. |
| Checkpoints of single partitions, which outlast an epoch | Not built. It is the probable remedy for deaths every 3 s. |
| Survivors keep their sets, and expand again what the lost partitions lack | Chosen. It costs nothing until a worker dies. |

## Measurements

`benchmarks.partitioned_search --list 2` at bounds 3, 3, 3, 2 has 1,968,421,738 states. It ran on five groups of 8 virtual machines
of 8 cores, so the columns of one row did not all run on the same machines. A death is a SIGKILL of a random worker, at a fixed period.
Every run that ended gave the same count and digest. Each cell lists its runs, in seconds.

| Fault | Full rollback | Replay; one window of 3 s excludes a machine | With a checkpoint first; two windows in a row | The same with scores |
|---|---|---|---|---|
| None | Not run | 71.2, 66.4, 62.3, and one stopped at 76 | 59.3, 65.2, 68.4 | 61.4, 77.1, 65.7 |
| A death every 10 s | 1.0e9 states after 220 | 79.1, 101.6, 87.6 | 75.9, 97.7, 126.2 | 85.0, 93.1, 87.0 |
| A death every 3 s | Not run | 2.3e8 states after 200, no checkpoint | 1.4e9 states after 270 | 1.3e9 states after 420, and stalled |
| One link of 200 Mbit/s | Not run | 91.0, 98.9, and 1.3e8 states after 90 | Excluded after 148 | 89.1, 117.5, 138.4 |
| One disk of 100 operations a second | Not run | 79.1, 75.8, 75.3 | Not run | Not run |
| Two adjacent machines lost | Not run | Not run | Not run | 101.1 |

The two machines held both copies of 16 partitions. The search regained its count after 31 s.

## On 500 and 1,000 workers

Bounds 3, 4, 5, 1 have 13,270,928,116 states. All four runs gave that count and one digest.

| Workers | Fault | Seconds | Seconds to 10^10 states | Excluded machines |
|---|---|---|---|---|
| 500 | None | 135.9 | 98 | 2 |
| 500 | A death every 10 s | 230.6 | 158 | 0 |
| 1,000 | None | 118.0, 88.3 | 82, 64 | 4, 2 |

Three machines were excluded in more than one of these runs, so they were probably slower than the others. On 1,000 workers the first 10 to 20 s
found almost no states, and the best intervals reached 2.5e8 states/s, twice those of 500.

## Wrong guesses

- **The replay is cheap, so a checkpoint can wait.** A checkpoint takes about 3 s behind the batches of the search, and 4 to 8 s after
  a death. With a death every 3 s none committed, and the replay grew until it filled each epoch. An epoch that only replays
  commits within 2.5 s, until restoring a partition takes too long. That happens at about 1.3e9 states on 64 workers.
- **Smaller partitions restore faster.** With 16 partitions for each worker instead of 8, deaths every 3 s allowed 1.3e9 states in 260 s, which is no gain.
- **The machine that all others await is slow.** One window of 3 s excluded a machine without an injected fault in 6 of 14 runs. A capped link also
  makes its peers late, so the slow machine's share of the reports was 20%, 48%, 78% and 22% in consecutive windows. A demand for 60% twice in a row
  therefore missed it. The scores found it after 9, 51 and 56 s, and still excluded another machine in 3 of 10 runs.
- **A slow search completes two rounds in 3 s.** Behind the capped link it did not, and no window was judged. A window now lasts for two rounds.

The simulator's slow link carries 40,000 bytes a second. One of 150,000 delays its search by 14%, and is not excluded.

## A counterexample under churn

In the simulator, a proof with a death in every checkpoint interval takes 10 to 16 s instead of 6.3 s. A counterexample, which takes 7.4 s, took 14, 24, 39 and over 40 s for
four seeds, and 12, 13 and twice over 40 s without the checkpoint first. The cause was not isolated; a path that loses a predecessor with
a partition goes back to the checkpoint. `test_churn.py` uses the fastest of those seeds.
