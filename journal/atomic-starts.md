# Atomic starts, checked by a witness

docs/reductions.md has the argument. Bounds are inputs, concurrency, retries, redeliveries, and rules are off.

## Problem

Three of six hot operations that no reduction was tuned to did not finish at 4, 4, 3, 2. Eight new ones were written first, with stored values,
counters and ordered inputs. Four of them, and `hot_sealed_batches`, were used for tuning. The other four were not run at these bounds until the last change.

Ordered inputs and counters under a row lock were cheap already. The slow ones read first and write later: compare-and-set, snapshots, serializable
transactions. Up to three attempts then rest with different outdated reads, and each of them can only fail or do what a new attempt would.

## Options

| Option | Result |
|---|---|
| Run a snapshot transaction as one block if it writes each row that it reads | Not built. It covers one idiom: a refusal under `serializable` reads a row that it does not write, and compare-and-set reads outside the transaction. |
| Keep a growing set of all outdated attempts in the state | Not built. The set depends on the history, so it merges few states, and every event would have to update it. |
| Two searches, and test that the one with an outdated attempt reaches no new state | Wrong. A state can be reachable by another history, in which a second outdated attempt has not read the same. The moves themselves must be equal. |
| One witness, whose moves are compared with those of a new attempt (chosen) | It knows no idiom, and steps aside for a real lost update. |
| For race freedom, a witness beside the judged attempt | Built first, as its argument is shorter. It has 6 to 17 times the states at three inputs. |
| No witness beside the judged attempt, and step aside if that rests with a lock (chosen) | |
| Read a row that cannot change at once (chosen too) | The first version changed no count: it excluded each step after which an attempt has learned something, which is every read. That matters only if the goal judges rejections. |

## Each change

States in all lists of three inputs, and of four where the search ended within 30 CPU-seconds. Each column adds to the one before.

| Obligation | Before | Witness | None beside the judged attempt | Constant rows |
|---|---|---|---|---|
| `running_balance`, idempotency | 64,172; 691,925 | 5,876; 40,488 | the same | 1,824; 14,042 |
| `running_balance`, race freedom | over 20,377,810 | 9,316,830 | 549,643 | 192,262; 7,405,438 |
| `sealed_batches`, idempotency | 905,618 | 66,485; 2,988,834 | the same | 24,116; 856,971 |
| `sealed_batches`, race freedom | over 17,194,381 | 3,578,263 | 462,267 | 163,958; 8,823,108 |
| `serializable_quota`, race freedom | 2,125,461 | 362,243; 3,932,912 | 63,621; 512,658 | 6,903; 66,420 |
| `invoice_numbers`, race freedom | 59,127; 578,569 | the same | the same | 16,573; 129,284 |

## Whole checks

Wall seconds of `retrycheck check --no-rules --no-cache --jobs 8 --deadline 25`, four at a time on 32 cores, three runs of each commit in turn.
The commits are c0eb1f56 and 663e4371. A dash is a run that reached the deadline.

| Model | Before | After |
|---|---|---|
| `sealed_batches` | -, -, - | 12.7, 11.3, 12.8 |
| `running_balance` | -, -, - | 11.7, 12.1, 11.6 |
| `serializable_quota` | -, -, 25.3 | 3.1, 2.3, 3.3 |
| `invoice_numbers` | 3.8, 3.3, 4.1 | 3.0, 2.6, 3.0 |
| `versioned_positions` | 2.3, 2.1, 2.6 | 1.8, 2.0, 2.1 |
| held back: `audit_chain` | 15.1, 19.0, 20.2 | 3.2, 3.8, 3.8 |
| held back: `ordered_meter` | 2.6, 2.2, 2.5 | 2.2, 2.1, 2.1 |
| held back: `poison_message_bug` | 5.6, 5.2, 5.6 | 5.6, 5.4, 4.9 |
| held back: `recovery_points` | 9.3, 9.6, 9.4 | 9.8, 9.5, 9.8 |
| held back: `credit_limit` | -, -, - | -, -, - |
| held back: `dock_assignment` | -, -, - | -, -, - |

So four of the six held-back models meet 10 s, against three before. `credit_limit` got worse within its deadline: it proved one of its four obligations before, and now none.

## What remains

These two were looked at after the measurement, and nothing was changed for them.

- `credit_limit` has too many leaves, not too many states: 1,882 for a part of the lists of four inputs. Each order of amounts against the credit is a leaf,
  and most of them start again without symmetry. A relaxed search that decides such comparisons freely would have one.
- In `dock_assignment`, an outdated attempt writes `is_shown` again. That changes no cell, but aborts other snapshots, so the witness rightly differs and the relaxed search follows.
- `running_balance` loses its symmetry where an amount may be 0, since only a changed cell outdates a read.
- An attempt that has had one effect rests as before. The same comparison could cover the steps between two effects.

## Evidence

`tests/search/test_atomic_starts.py` compared the findings with those of the exact search on 900 random optimistic handlers and 500 seeds of two other
generators, with no difference. With witnesses switched off, 2 of 150 optimistic handlers and two of the four written cases differ, so the comparison can see that fault.

## Where the remaining time goes

One core of a busy machine, at 4, 4, 3, 2. Nothing was tuned on these figures, and no reduction changed.

| Model | Measured | What it would take |
|---|---|---|
| `credit_limit` | No obligation ends in 15 s. Each has by then searched 140 to 1,100 leaves of four inputs, most without full symmetry. Race freedom also leaves the atomic search | Comparisons that a relaxed search decides freely, and an argument for them |
| `dock_assignment` | The relaxed search of three inputs has leaves of 2 million states, and that of race freedom over 4 million | An argument that a write which only aborts other snapshots equals their crash. It fails with `on_error`, and race freedom has further events |
| `sealed_batches` | 29 CPU-seconds or more, of which 21 are about 330 leaves without any symmetry. Four workers were always busy | Symmetry among inputs whose rows differ |
| `running_balance` | 15 s of race freedom, with one leaf of 3.7 s | The same |

On 4 cores that leaf was partitioned after 3 s, and then took 9 s more. With reductions, the random walks of a context alone take 1.3 to 4.3 s, and can still miss a code.
So promotion loses on few workers unless a leaf needs about 10 s. The kernel's 335 to 460 ns for a state were not attacked again.
