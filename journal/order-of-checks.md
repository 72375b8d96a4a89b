# The order and the priority of checks

## Problem

In [the first profile](where-the-time-goes.md) of an empty cache, the last checks had waited 5 to 16 s in the backlog, and some ran for 20 s longer than their worker time. Half of the
machine's time was idle, most of it in the tail. The planner, on which every check waits, was runnable without a core for seconds.

The size of a task is a weak predictor. All 28 checks of over 10 s had tasks of 16 kB or more, but so had 39% of all checks.

## Options

| Option | Result |
|---|---|
| Sort each run's backlog by size at every tick, take the claim from a worker that has been busy for a tick, and prefer the search of the check that has used the most time (`998eec39`) | **Lost**, below |
| A flag for wide handlers in the protocol | Not built. It selects the same checks as the size: about 3,000, of which 30 are long |
| **The threads of slots at a niceness of 5** | Kept |
| `SCHED_IDLE` for them | Not tried: any other program on the machine would starve the checks |
| **16 planners on 32 cores, not 8** | Kept |

One run of each on 32 idle cores, alternately, with seed 8101. "With" has the ordering and the niceness, whose effects show in different columns.

| Shape | Empty cache: without; with | The last check's queue | Its time less its worker time | Workers' CPU | Planning | Planners runnable | Delay by the host |
|---|---|---|---|---|---|---|---|
| Ordinary | 108; 103 | 8; 4 | 27; 3 | 2,056; 1,917 | 18.0; 14.8 | 1.3%; 0.4% | 50; 6 |
| Flows | 95; 108 | 10; 3 | 7; 19 | 1,835; 2,044 | 16.3; 14.1 | 1.7%; 0.5% | 7; 40 |
| Tangled | 83; 86 | 10; 6 | none | 1,427; 1,525 | 26.6; 22.1 | 2.8%; 0.6% | 1; 5 |

The ordering halved the wait in the queue, and the checks lost that time again between their searches. A guess, not verified: more searches were open at once, and the aging that prevents starvation put all of them level with the long
ones. In the only pair with a quiet host it cost 7% more CPU, probably in lost memos. The host's delay moved a run by more than the ordering did. The niceness shortens planning by 2 to 4 s in each pair.

No order helps much: a run cannot end before its longest check, which had 58 to 153 worker-seconds here, and nothing identifies that check before it has run.

The tangled load had a p50 of 5.7 s with 8 planners, all busy, and 3.3 s with 16. That second run also had the template of planners, so the number was not timed alone.
