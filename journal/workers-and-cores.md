# Searches with more workers than cores, and with a partition that is being loaded

## Standby workers

96 workers on 3 cores took 46 s for 47 million states, and 3 workers 7 s. A leaf started again on every free worker, and a round costs each pair of workers a message, whatever its size.
Budgets are wall time too, so every task overran them.

| Option | Result |
|---|---|
| Start fewer processes than `--processes` | Nodes that share a machine do not know of each other, and the memory of the others is lost |
| Limit only the partitioned search | Checks and tasks still overrun their budgets |
| Infer the cores from the CPU time that workers get | Noisy, and differs among servers |
| Workers name their cores, and the scheduler keeps the excess on standby | Chosen |

A group is the kernel's boot identifier, the host name, the address, the affinity and the cgroup of the quota. An error toward separate groups only restores the old behaviour,
while clones of one snapshot in one group would idle a cluster, hence the many parts. Sets of cores that only overlap, and containers without a quota, therefore count apart.
The lowest identifiers are active, so that a server which resumes a search meets its workers.

On 3 cores of a busy machine, with equal states and digests: 3 workers took 8, 7, 8 and 8 s, and alternately 96 took 11, 7 and 7 s, and 198 took 7 s.
In the run of 11 s a leaf was partitioned, since the fourth active worker counted as a free slot.

With 16 workers of 120 MiB on one core, leaves outgrew the active ones. At first each then started again on the same three workers, for a slightly more even share, and the run was unknown at its deadline of 100 s.
The coordinator now asks for standby workers before such a new start, and the run took 90 s, with the same digest. Each is a single run.

## The others go on during a load

Each round needs a batch of every worker, and an owner sent none before it had loaded all its partitions. Replacing the rounds would lose the cuts, on which saves and termination rest.
Instead the owner takes part at once, and keeps the rounds of a loading partition. While it is behind it reports no cut, which to the coordinator is only a late report, so the argument is unchanged.

| Version | Result in the simulator |
|---|---|
| The owner also saves its other partitions | Slower than waiting, with slow disks: 7.7 to 11.4 s against 6.2 to 10.0. The saves delayed the load |
| It sends every round at once | Not built: after a takeover all workers load, and would exchange empty rounds. It sends a round only if another worker has filled that one |
| It saves nothing and expands only stolen states | Chosen |

With one death early in a search of about 5 s, and a load that 30 further disk jobs delay, four seeds took 6.0, 6.5, 6.7 and 5.4 s before, and 5.1, 5.2, 6.4 and 5.8 s after. A death near the end gains nothing, since the others have no work.
The gain is at most the time of the load, and the replay already ran during it. It was not measured on real workers. 2,600 further seeds of the simulator passed.

One seed of the suite then met an older fault: if every partition started empty in a new epoch, the known end of a counterexample was kept, had no predecessor, and counted as an error. It is now dropped.

## Measured again

The idempotency of `hot_operation.yaml` at 3, 2, 2, 1 has 46,700,794 states. Through `submit`, on 3 cores of a busy machine and alternately, 3 workers took 6.9, 5.2 and 6.7 s,
and 96 took 7.3, 6.8 and 6.4 s. The digests were equal, and no leaf was partitioned.
