# Joined paths in place of the rules by induction

All expected verdicts here are model-labelled. All times are CPU times on a busy machine, one run each. The company is
`generate_company(1, 0.25)`, which has 2,999 checks, unless another is named. The work was tuned on that seed and on seed 2.

## The problem

The [rules by induction](rules-by-induction.md) took 384 s on that company, and the searches after their 154 misses 591 s or more,
since a search was stopped at 20 s. About 290 s went into proofs that succeeded, at 0.4 s each, mostly for narrow peers that had to
merge the wide handler beside them again. The rules on paths took 4 s for the other 1,900 checks.

## Options

| Option | Result |
|---|---|
| Make the induction cheaper: share relies between goals, summarize peers | Not built. Its profile is flat, with Z3 at 20%, and goals of one service run on different workers. Estimated at 3 times. |
| A new dataflow family that replaces both | Not built. It would have to restate every guard, mutex and property, and lose 300,000 models of testing. |
| Join the branches in the path executor | Chosen. One file of 180 lines, and a question to `Point.has_run` wherever an analysis relies on an event. |

A join says less than either branch and nothing false, so the policy of what to join affects only precision. That also made it
testable: the differential tests force joins on narrow models, with and without the policy that keeps guards apart.

## What each change gained

The company has 1,023 checks of wide handlers and their peers. Joins alone proved 819 of them, and all rules together took 14 s.
With the arguments below it is 1,015, and 8.4 s for all 2,999 checks. Each row gives the proofs that are lost if only that argument
is turned off, among the 894 of idempotency, recoverability, race freedom and result replay.

| Argument | Proofs lost |
|---|---|
| The committed states of a row lie on one path, which excludes attempts and implies commits | 47 |
| A locking read of a row that nobody inserts, or a statement under an earlier lock of its row | 42 |
| A reserved row | 38 |
| Windows: no write can match in the states between two accesses | 12 |
| Appends commute, and a noticed miss is no conflict | 10 |
| A stored key names a row of an `initial: present` table | 5 |
| A column is `null` only after a refusal that the path excludes | 3 |
| A peer that works twice ends the comparison of totals | 0 here; 7 in `tests/cases/handlers` |

Two more were measured on seed 2 at scale 0.5. Starting a table of an outside writer with any content, as the search does, in place of
letting it change at any time, together with the rule on `null` and on unwritten tables: 25 proofs. A timeout that no step notices: 9.
Skipping the unjoined enumeration above 14 `if` steps, and evaluating a condition only on its own graphs: 7.8 s to 5.9 s for 700 checks.

A narrow check got slower, from 1.5 and 1.7 ms to 1.8 and 2.2 ms in two alternating runs. The probable cause is that every check now
relaxes its initial rows. Doing that always lost no proof of the company, and removed the one case in which a rule proved what the
search leaves unknown.

## Wide models

| Models | Result |
|---|---|
| `benchmarks.company.wide`, seeds 300 to 599 at the median size, not tuned on | 2,360 of 2,360 true obligations, and none of 130 false ones. A correct handler with its peers takes 0.06 s (p50), at most 0.54 s. |
| The same at ten times each dimension, seeds 700 to 702 | All 186 true obligations; 3.7 s for a handler with 30 peers, under the profiler |
| 80 models of the two prototypes' generators | 68 of 130 true obligations, and 80 after one more argument, for a plain insert under a guard. Of the rest, about half lack a fact that the present semantics needs. None of 28 false ones. |

The last row is the honest estimate for handlers of another author: the company's designs are covered, and others only in part.

## Deleting the induction

At first it stayed as a fallback after a miss. It lost everywhere, also once the solver was 3.5 times faster:

| Goals that the paths miss | Its proofs | Their time, against the solver's | Its failures | Their time |
|---|---|---|---|---|
| Company, seed 2 at scale 0.5, with the old solver | 9, all proven by paths since | 5.8 s, 34 s | 43 | 62 s |
| `tests/cases/{handlers,wide}`, only for idempotency or unknown paths | 18 | 7.1 s, 16.6 s | 50 | 19.9 s |
| The prototypes' generators | 14 | 7.9 s, 26.5 s | 76 | 33.3 s |

So it was deleted, but for invariants. The price is strength: the idempotency of `buy_shipping_label_fix`, `create_refund_fix` and
`perform_reimbursement_fix` is now proven within the bounds, and no longer for any number of inputs.

## Wrong guesses, and what found them

| Wrong assumption | Found by |
|---|---|
| A column that is final in the state that a read is tested for may be read earlier. The test is what made it final. | reading the argument again |
| The random staged handlers test reserved rows. With that argument broken, 4,000 of them showed no error, as a baseline can crash a peer between its commits. | a seeded fault; two near misses now catch it and a wrongly final column |
| A peer that increments twice is never compared. Not if it compensates the first increment. | the long mode, in the induction |
| It does not matter which of two inputs applies a shared key. A search gives each input's call its own result. | the long mode, twice |
| If neighboring commits merge, all do. A value bound before the first can decide the third, so `_keeps_bindings` compares it. | the long mode, in 1 of 3,000 generated state machines |

The new arguments then met no contradiction in 3,400 staged models, 6,000 of the older generators, and 5,500 mutants of a state
machine, recovery points and a compare-and-set, in which about 2,700 proofs used a reserved row. These runs are too short to exclude
errors at the rate of one in 30,000 that the first rules had. They also missed the last error in the table, which another generator found.

Joining branches with writes outside a transaction raised the proofs of `tests/cases/{handlers,wide}` from 102 to 109 of 230 checks.

## Not built

The searches of all sweepers, sagas, lookups and replica reads of a whole company take about 2 s together, 10 to 35 ms each. So only
the cheap parts got rules: a poller as a peer, and lagging reads and lookups where no baseline has to reproduce them.
