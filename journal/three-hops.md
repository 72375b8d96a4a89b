# Three hops among many machines

## The problem

1,000 workers were only 1.2 to 1.5 times as fast as 500, and found almost no state in their first 10 to 20 s. With two hops, each machine has a connection to
each worker: 131,000 in all, and 134 messages for each worker and round.

## Options

| Option | Decision |
|---|---|
| Rows of 32 workers | Not built. It halves the connections, but the first hop would leave the machine too. |
| A receiver in the owner's row | Chosen from 25 rows on. Two machines share one connection, and each state is copied once more within a machine. |
| An owner hash over a part of the state, so that fewer successors leave their machine | Not built. Balance needs about 16 of a level's 28 bits, so it would save under half of the traffic. |

`Settings.two_hop_row_limit` selects the route, so both remain: small clusters use two hops.

## Measurements

`benchmarks.partitioned_search --list 2` at bounds 3, 4, 5, 1 has 13,270,928,116 states. The machines are virtual, with 8 cores. Each row is one run.

| Workers | Route or fault | States after 5 s | Million states/s | Seconds to 10^10 | To the end |
|---|---|---|---|---|---|
| 500 | Two hops | 4e6 | 116 to 135 | | stopped |
| 500 | Three hops | 2e8 | 137 to 140 | | stopped |
| 500 | The same with a window of 12 rounds | 3e8 | 121 to 154 | | stopped |
| 500 | Three hops | 3e8 | 115 | 86 | 128.6 |
| 496 | A death every 10 s | 1.6e8 | 90 | 111 | stopped at 165, with 1.32e10 |
| 500 | Two adjacent machines cut off, and later six more | 2.3e8 | | 127 | 177.0 |
| 984 | Machines of 6 to 8 workers | 1.3e8 | 75 | | stopped |
| 1,000 | Machines of 8 workers | 2.6e8 | 230 | 48 | stopped at 73, with 1.33e10 |

Both runs that ended had the same count and digest. The two machines held both copies of 8 partitions, and cost about 13 s without progress. The six held both
of 22, and cost about 25 s, of which 6 s were silence and 6 s the wait for a copy.

A worker among 500 makes 0.21 million states/s over the whole search, and 0.48 million among 8, on states of half the size. The machines of the 500
were idle for 8 to 45%: rounds go at the pace of the slowest, and stealing moves only the expansion, which is an eighth of the work. Fewer partitions on
slow machines would be the next step.

## A row over two machines

984 workers were a third as fast as 1,000, with 65% of the processors idle and no late batch. A row needed 8 workers at that size, so a machine with 7 shared
a row with its neighbor, and half of their states crossed one link twice. One death among 1,000 workers would have done the same. A machine now forms its own
row however many workers it has left, if most machines have four. The run with 1,000 supports the diagnosis; the repair itself was not measured.

## Through the service

A hot search without rules, solver and reductions ran through `submit` on 504 workers, of which 441 may be leased, beside one pull request a second. It made
1.1e8 states/s in its largest leaf, which is the benchmark's rate for each worker. Its first 50 s made 5e7: three searches started together, the first took all workers and
was recalled, and the others started again when they got them. A lease now keeps its share free until its first request, which was not measured.
The 89 ordinary pull requests had a median of 0.31 s. The slowest took 29 s, and the empty cache of that company 36 s before the search began.
