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

## What the long differential test found

No verdict differed, but about 1% of random handlers had a pooled search that ran for minutes where the exact one took a second.

| Cause | Fix |
|---|---|
| An attempt in a snapshot keeps a list of the commits that it has missed. Without budgets, a delete and an insert can alternate for ever. | The pooled search gives up at the second equal commit. |
| With two inputs and few retries, unlimited duplicates reach more data than the budgets ever could. | A leaf with at most 12 attempts gets a million expansions. |

## What remains

- A poller that continues an operation (`sweeper`): the order in which its inputs arise is part of the core.
- Race freedom of an attempt that rests with locks (`wallet_payout`): it has about 1,000 variants, and each is a core.
- The further findings of a disproven obligation are often incomplete at these bounds, since a pooled search cannot find one.
