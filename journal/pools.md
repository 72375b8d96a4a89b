# Pools of attempts

docs/reductions.md has the argument. Bounds are inputs, concurrency, retries, redeliveries. Times are CPU-seconds on a busy machine.

## Problem

Independently written hot operations at 4, 4, 3, 2 took 22 s, 68 s and more than 100 s. Fourteen new ones were written first: ordered inputs, balances, two
transactions around a provider call, leases, pollers. Nine were used for tuning (`pools/tuned`), and five were not run at these bounds until the last
change (`pools/held_back`). Eight of the nine had obligations without a verdict after 12 s each, with single leaves of 2 to 13 million states.

Their states were products: up to four attempts that rest between two transactions, times the retries and redeliveries that each input has left.
[Atomic starts](atomic-starts.md) remove only attempts that have not yet acted.

## The limit

An expansion costs 450 to 600 ns for 6 to 8 successors, which is about one cache miss for each successor. A path that is not yet memoized costs 1 to 2 µs, and a
leaf 0.3 to 1 ms of Python. So a faster kernel could gain a factor of two or three, and the leaves were a thousand times too large. A member of a pool costs 60 ns.

## Options

| Option | Result |
|---|---|
| Dominance between budgets: drop a state if one with more retries left is known | Not built. It removes the factor of the budgets, but not that of the attempts, and needs an antichain for each state. |
| The solver first | `transfer` race freedom takes it 0.45 s, but the other obligations 31 s and more. |
| A pool of attempts for each core, without budgets (chosen) | It removes both factors. It is a superset, so a failure costs only time. |
| Pools at a `concurrency` of 2 as well | Lost. A sample of a company's checks took 29.8 s in place of 17.6 s: without budgets, pollers that requeue have far more cores. |

## Each change

| Change | Gain |
|---|---|
| Pools | `ordered_ledger`: ordering from over 11 s to 1.0 s, recoverability from over 12 s to 2.0 s |
| A generated value that only its attempt knows has no serial | `lease_export` idempotency from over 5 s to 1.0 s |
| The baseline of idempotency runs its inputs one at a time first | `sweeper` idempotency from no verdict to 10 s |
| After the faults end, an attempt is one block. That phase had 93 to 97% of the cores | `ordered_ledger` from 744,000 to 199,000 states, `hot_credit_limit` from 8.3 s to 3.9 s |
| Symmetric inputs are sorted by an amount | `hot_credit_limit` from over 3,000 leaves to 1,315 |
| Longer blocks | None for race freedom, where the monitored attempt is the cause. |
| Above 12 attempts, each engine gets a short turn before either gets a long one (`checker/layers.py`) | `transfer` race freedom goes to the solver, and `hot_credit_limit` (35 s in the solver) stays in the kernel. |
| The further findings of a disproven obligation get a million units of work | `webhook_bug` from the deadline of 60 s on five cores to 14 s, `checkout_bug` from over 30 s to 9 s |
| The solver's first turn is ten times as long for race freedom | `wallet_payout` race freedom from over 15 s to 12 s. Two models are all the evidence for it. |

## Results

All 19 hot operations of `benchmarks/` and the three of an independently written company end in at most 4.5 s with default options, and 14 s with `--no-rules`.
`hot_credit_limit` takes 4.5 and 14 s, `hot_dock_assignment` 0.1 and 8.4 s, `hot_ordered_meter` 0.1 and 4.4 s, and `hot_ordered_scans` 0.1 and 0.7 s.

The new ones, with default options, in seconds of wall time on five cores that other work shared (load 45 to 65 on 32 cores):

| Held back | First run | Last run | | Tuned | Last run |
|---|---|---|---|---|---|
| `coupon` | 15 | 16 | | `stock_reserve` | 1.4 |
| `auction` | 17 | 16 | | `ordered_ledger` | 4.1 |
| `usage_invoice` | 43 | 59 | | `lease_export` | 7.8 |
| `webhook_bug` | the deadline of 60, with all verdicts | 20, after tuning | | `refund_peer`, `checkout_bug`, `transfer` | 9.3 to 9.5 |
| `gift_card` | race freedom open at 60 | still open after 245 CPU-seconds | | `subscription_events` | 11 |

`wallet_payout` takes 17 CPU-seconds, and `sweeper` had eight of its nine verdicts after 45. So one held-back model in five misses 100 s there, and none meets 10 s. No run had eight idle cores.

## What the long differential test found

No verdict differed, but about 1% of random handlers had a pooled search that ran for minutes where the exact one took a second.

| Cause | Fix |
|---|---|
| An attempt in a snapshot keeps a list of the commits that it has missed. Without budgets, a delete and an insert can alternate for ever. | The pooled search gives up at the second equal commit. |
| With two inputs and few retries, unlimited duplicates reach more data than the budgets ever could. | A leaf with at most 12 attempts gets a million expansions. |

## What remains

- A poller that continues an operation (`sweeper`): the order in which its inputs arise is part of the core.
- Race freedom of an attempt that rests with locks (`wallet_payout`, `gift_card`): it has about 1,000 variants, and each is a core. In `gift_card`
  the sums of four amounts multiply that by thousands of leaves, and Python takes 40% of the time.
- Ordering (`usage_invoice`): the exact search decides its large leaves.
- The further findings of a disproven obligation are often incomplete at these bounds, since a pooled search cannot find one.
