# Deadlines and memory are enforced from outside

## Problem

A planner tested its deadline between steps, a worker between slices of a search, and `check` on its event loop. Each independent stress test found another loop without such a test.
The latest had four valid models of 2 kB: one submission for each planner kept another team waiting for over 130 s, again after a restart, while `/readyz` said 200. A worker's check ran on for minutes after its run.

## Design

| Process | Who measures | Limit | What happens |
|---|---|---|---|
| Shared planner | The server, from `/proc` | One step of 5 CPU-seconds; 60, plus 2 for each page, for a large model | It leaves the pool, and is killed with its last run |
| Any planner | The run's execution | Twice that, after the deadline or the cancellation | The run moves to a planner that only loads it, for a report of unknowns. A second overrun fails it |
| Preload | The supply | Ten times that in all, or until runs have made another planner warm | The planner is killed. Edits of other models wait for it for at most 20 s |
| Renderer | The server | 15 s in the pool, 300 s in all, a pause, memory | It is replaced, or killed |
| Worker | Its event loop, its supervisor and the kernel | 10 CPU-seconds after a stop, 2 GiB over its memory, 60 CPU-seconds without a turn of the loop | The process ends, and is restarted |
| `check` | A timer on CPU time | One step of 10 or 60 CPU-seconds after the deadline, or of 1 after SIGTERM | An exception leaves the loop, and all memos are discarded |

The limits count CPU time, not elapsed time. A loaded machine then ends no run early, and a pause of the server is no timeout.

A run leaves its planner, and does not kill it. That needs no knowledge of which run causes the stall: an overdue run beside another's long, legitimate load goes, and the load continues.
A planner ends only when no run is left on it.

The limit for a large model is generous on purpose. Its load and its report are single steps, and killing the only warm planner during the report of an empty cache would repeat that work forever.

A planner is often a fork of another planner, which may be replaced, so the parent-death signal does not fit it. It has a socket to the server that carries nothing, with `O_ASYNC` and `F_SETSIG` set to
SIGKILL: the kernel kills it when the server's end closes, also while it is paused or in native code.

## Options that were not taken, by reasoning

| Option | Why not |
|---|---|
| A signal that raises an exception in the planner | It can arise in the middle of a memo's update, and the next run could get a stale proof. `check` can use it only because it then discards everything |
| One process for each run | A fork of a large planner costs time in proportion to its memory, and its memos would be lost |
| `RLIMIT_AS` or `RLIMIT_DATA` | The kernel reserves over 5 GB of untouched addresses, which both count. Under a `RLIMIT_DATA` of 6 GB every search failed |
| Not preloading a run that passed its deadline | The first run of a company on an empty cache is one, and needs the preload most |

## The causes

| Model | Cause | Fix |
|---|---|---|
| 30 Boolean bindings that each use the previous one twice | `decide_condition` followed them as a tree | A memo for each binding. The lint on large expressions then gives unknown |
| 34 conditions whose branches both bind the next name | The origins and the preserved fields of a key were followed as a tree. An independent test of the limits found it after the other fixes | A memo for each binding |
| 24 services that each call the next twice | One attempt for each path of calls, which counted too little toward the limit on work | Each counts the square of its depth. At a count of 1 the test took 101 s, since each of many analyses ran to the limit; now 0.9 s |
| 30 procedures that each pass `[x, x]` | A key of 2^30 parts | A key has at most 1,000 parts |
| Tests of `in` with long lists | `_assume` visited the left operand of each `or` twice | One visit returns both outcomes |
| Eight providers with five outcomes each | The replay of a solver's counterexample enumerated its whole baseline | A limit of 100,000 states, and the stop event |

## What remains

- `check` cannot interrupt native code, nor the loading of its model, nor anything when the Python API runs in a thread.
- A resident process uses 60 s of CPU on a stalled step before the command takes over. That time counts toward the deadline, and past it the command does not repeat the step.
- The comparison of serial runs after a rule's proof still has no stop event, so a worker ends it only by exiting. Two such checks on every worker still hold both short slots until their deadline.
- The baselines of `checker/findings.py` and `checker/slice_variants.py` have no limit of their own.

Tests: `tests/service/test_enforced_limits.py`, `tests/cli/test_stalled_check.py` and `tests/plan/test_exponential_models.py`.
