# A counterexample does not wait for further findings

## Problem

Two small models with a double payment were unknown after 60 to 100 s, although `--bounds inputs=1` disproved them in 2 s. A third, with
larger bounds, never reached its violation of two inputs.

The first guess was that the search starts with too large a bound. A trace of each search showed that this is wrong for the first two: lists are
already searched smallest first, and both had every finding within 0.2 s. The time went to the search that excludes *further* findings, and a check had no
result until that ended. Only the third model had the guessed fault: its list of one input has more states than any limit.

## Options

CPU-seconds of one check, on a machine with a load of about twice its cores, where a state took 1.4 to 8 µs. Single runs.

| | Moved outbox row | Job table with a counter | Two inputs, larger bounds |
|---|---|---|---|
| Before | over 45, stopped; 195 on two cores in the report of the bug | over 45, stopped | no verdict |
| Small searches first, and lower limits after the first search that reaches one | 42 | 50, complete | 84; the violation after 0.03 |
| The same, with 3,000,000 states in place of 20,000,000 for further findings | 8.4 | about 6 | |

- **Wait a fixed time after the first counterexample.** Rejected without a measurement: the result would depend on time, could not be cached, and a
  comparison of two such results would stay incomplete for ever.
- **A lower limit for everybody.** With `accept`, the further findings decide whether the obligation passes, so an accepted finding would
  become unknown. An operation with an `accept` therefore runs the check again with the old limit, if the new one was reached. Putting that flag into
  every check's key would have repeated all checks of an operation for a new `accept`.
- **The cost of the lower limit:** between 3 and 20 million states, a disproven check is now incomplete, and the gate blocks an edit of it until the finding is fixed or accepted.

## The interim result

No limit bounds the time of a check, so a deadline must not lose a counterexample either. When a check with a must finding is suspended, the worker runs it
once more, with every missing search ending in a fault. If that is disproven, the scheduler keeps it.

The first design read the findings from the collector. That is wrong: the checks of variants have findings that do not replay in the real slice, and a later
step can refute `never-completes`. Running the whole check reuses the paths for faults, and stays right when a step is added. It showed one wrong disproof: after a
fault, `check_with_awaited_results` kept a finding that the interrupted search might have refuted.

A run fetches interim results when it stops waiting. Pushing them would have changed every layer that takes a result for final. The run also stores them, under a key of their
own: otherwise a later run that skips the check would report unknown where its base has a counterexample.

## What remains

The whole report of the first model still takes over a minute on one core: its `invariants` have no violation, and search 30,000,000 states twice.
