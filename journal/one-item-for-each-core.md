# One item for each core

## The problem

An edit of a wide handler waits for about 15 checks of seconds each. Reading the scheduler, and a timeline of its assignments, showed three waits that were no work.

- Tasks of the solver ran in the long slot, which was chosen without regard to the short one. A task therefore shared a process with a check while other cores were idle. The long
  slot also pauses for up to 50 ms whenever it is polled beside short work, and the solver polls twice for each query.
- `check` applied the rules in its own process until they had taken 0.5 s, but nothing interrupts a rule. On one model the workers started after 7.6 s of 23.
- A short slot had no second thread, so a small run waited while every worker was in a long check of a large run.

## Options

| Option | Decision |
|---|---|
| Slots as processes, with priorities | Not built. The memos would exist once for each slot. |
| Reserve workers for small runs | Rejected: an empty cache would lose their share. |
| Lower the priority of an overtaken thread | Not built. It cannot be raised again, and does not divide the GIL. |
| A second short slot, only for a run far below its share | Chosen. Tasks of the solver use short slots, and the long slot keeps its purpose, which is memory. |
| Affinity by a key for each service | Not built: the scheduler does not decode checks. Consecutive checks of a backlog go to one worker instead. |

Shares by size return in a simple form. They were removed when no check took seconds ([scheduling.md](scheduling.md)).

## Measurements

`check --jobs 8 --no-cache` on generated wide handlers, each on its own quiet virtual machine of 8 cores, twice in alternation. Seconds, from the start of the command's code:

| Seed | Before | After |
|---|---|---|
| 11 | over 15, twice | 10.6, 14.3 |
| 12 | 7.3, 6.5 | 2.6, 3.0 |
| 13 | 2.4, 1.7 | 1.5, 1.3 |
| 14 | 3.2, 2.3 | 1.6, 1.7 |
| 15 | 7.4, 8.9 | 5.2, 3.1 |
| 16 | 9.3, 7.8 | 5.5, 6.3 |
| 17 | 11.4, 12.6 | 12.9, 11.6 |
| 18 | over 15, twice | over 15, twice |

That is the gain of the first two changes and of loading Z3 before the fork together. The first alone gave nothing measurable with 4 workers on a busy machine, where the
rules in the command's process hid it. Overtaking, the shares and the claimed ranges have tests of their behavior, and were not timed.

What remains is the length of single items: a rule that fails runs before the solver starts, and one list of inputs took the solver 10 s.
