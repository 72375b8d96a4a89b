# Relaxed and fused searches

docs/reductions.md has the arguments. Times are CPU-seconds on one core of a busy 32-core machine (load about 20), and vary by up to
two times. Bounds are inputs, concurrency, retries, redeliveries.

## Problem

At 4, 4, 3, 2, `race_freedom` did not finish on seven of the eight hot operations in 12 to 70 s. The slowest narrow handlers of the company
had 2 to 7 million states. Most states differed only in attempts that had taken no step, in replies not yet taken, in which budget an attempt
had spent, and in whether an input was settled.

## Options

| Option | Result |
|---|---|
| Fuse an attempt's start with its first block, exactly | Rejected. A delayed redelivery becomes a retry, and idle redeliveries keep the same states apart from their budgets. |
| Search a superset, and the exact space only after a violation (chosen) | It needs no exactness, so budgets can merge and settlement can wait. A leaf with a violation then paid for both searches. |
| Between the two, search a subset for a real violation (chosen) | A violation that a fused execution shows then needs no exact search. |
| Merge the budgets without a cap on attempts at a time | `hot_claim_takeover`, race freedom: from 24,000 to 447,000 states. With the cap, 136,000. |
| Number the versions of a row for each attempt | Rejected for one bit: an increment is announced as a change, and its value is ignored. `hot_fenced_lease`, race freedom: over 1.5M states for two inputs before, and 107,910 for all four after. |
| A thread-modular proof | Not built. One judged attempt was enough for these eight models. |

## Gain

`--no-rules`, at 4, 4, 3, 2. Each cell has the slowest obligation of the model. Both columns include the dead values below.

| Model | Without relaxation | With it |
|---|---|---|
| `hot_claim_takeover` | 0.34 | 0.11 |
| `hot_competing_requests` | over 12 | 0.62 |
| `hot_fenced_lease` | over 12 | 0.21 |
| `hot_operation` | over 12 | 2.3 |
| `hot_optimistic_wallet` | over 12 | 1.0 |
| `hot_ordered_scans` | 11.1 | 0.18 |
| `hot_recent_events_bug` | over 12 | 10.2 |
| `hot_three_input_bug` | over 12 | 3.3 |

The next table has the 385 checks that reach the kernel in the company of seed 3, scale 0.6 and `--wide-share 0`. Each stops after 12 s. No verdict,
finding or repeat differed between the rows.

| Version | Sum | Median | p90 | Unfinished |
|---|---|---|---|---|
| Before | 219.7 | 0.209 | 0.83 | 4 |
| Fused starts in a relaxed search | 157.9 | | | 2 |
| All later changes except relaxation: inert writes, version columns under race freedom, a faster checker | 112.5 | 0.104 | 0.43 | 2 |
| All | 65.4 | 0.088 | 0.33 | 0 |

The three models of `benchmarks/held_back` were run once, after the last change, with `--jobs 4`. `hot_recovery_points` took 1.6 s of wall time, and
`hot_poison_message_bug` 6.9 s (over 60 before). `hot_sealed_batches` still did not finish in 60 s.

## What remains

- `hot_recent_events_bug` has 15,017 leaves for race freedom, so its time is that of Python.
- Recoverability with subscriber continuations can take over 10 s. When faults stop, each input that has arisen is resolved as settled, dropped or
  neither, which multiplied the states of one leaf by about 15. Resolving them only in the observer was not tried.
- The 99 corpus obligations of 0.1.0 that both versions prove without rules take 0.98 s as whole checks, against 0.43 s. The median ratio is 2.0
  (7.8 against 4.2 ms). The profile is flat: a quarter is lowering, an eighth is solving cubes, and 5% is compiled code.

## Evidence

Besides `tests/search/test_reductions.py`, a fuzzer compared all reductions with all but relaxation and dead values, at a concurrency of up to 3. It met about
14,200 scenarios without a violation and 1,900 with one, and found no disagreement and no additional reached step.

## Pollers, and repeated messages under recovery

A poller was not relaxed, nor a continuation whose message can repeat if the goal observes the end of faults. Each input that arose then multiplied the states by its own budgets and settlement.
Both are relaxed now, and the input of a poller keeps only the fields that name its row. A prototype measured 29 million states against 5.7 for one check of race freedom, and 3.2 without those fields, and 117 s against 38
for eight checks of `tests/bugs/no_answer`. Here, `payout_bug` went from 80 to 72 CPU seconds, in one run on a loaded machine. `submit_credit` and the atomic job with `retention` still reach their limits.

The argument was reviewed before it was applied: a repeat takes effect only after a return or a drop, a drop needs no running attempt, and a refund keeps the order of two budgets, so subsumption holds.
