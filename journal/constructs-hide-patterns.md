# Exact lowerings that gave wrong proofs

All labels are model-labelled.

## The problem

The lowerings of a unique index and of a durable workflow keep every execution, and their cases held. But about half of the
faulty test models are stopped by a lint, and a lint matches the steps that users write. So each faulty model was
rewritten with each construct (`tests/support/construct_rewrites.py`), and its faulty obligations were checked again.

| Rewrite | Faulty obligations | Proven at first | Now |
|---|---|---|---|
| a surrogate key, with the old key as an index | 675 | 52 | 0 |
| the same, with a query by the surrogate key | 675 | 8 | 0 |
| the same, with an update by it | 675 | 25 | 0 |
| `durable`; races, ordering and invariants only | 397 | 14 | 0 |
| `durable`; all requirements | 1,185 | 102 | 58, below |
| `derive` as the key of each table | 1,120 | 12 | 0 |
| `transactional` | 89 | 4 | 2, which it repairs |
| dead letters with an equal consumer | 865 | 2 | 0 |
| message types; `derive` in provider keys | 930; 755 | 0 | 0 |

The second, third and fifth rows start from a later design than the first. The 58 were judged by their names, and six by their steps. They need a
retry that reads or generates a value anew, which a history prevents. In one, a durable callee deletes a row and crashes before the record,
and then consistently answers `not_found`. A stored result in a transaction of its own has that verdict too. That was wrong: see [the review](durable-review.md).

## Unique indexes

| Option | Proven, of 675 |
|---|---|
| A table of entries for each index, as in the prototype. Each access reads its entry, so no key is a field of the input any more. | 52 |
| The same, and lints read a *plain form* with the index's key in place of the row's | 36. The checks of a slice have patterns too, and a race on an absent entry is no race on the row. |
| Store the rows under the index that the steps use | 0 |

The last is exact, and an ordinary table to every analysis. It also lifts the prototype's limits: deletes, upserts, `retention` and
initial rows. A generated key needs entries only if a step looks it up. Those are inserted before the row, without a transaction
or a branch, and a reader compares the key. With the entry first and the row under a branch, 8 were proven.

If operations that do work test or change rows under two keys, one of them is indirect whatever is stored. That is searched, and then unknown
by `aliased-table`. An error would have lost the disproofs. Exempting a read of unchanging columns was a wrong guess: a join tests
only whether the row exists. It is exempt only after the own insert. An index with more columns than the key is not exempt either, since
cutting it to fit the plain form left only its literal.

## Durable workflows

Each activity is under `if not exists(history)`, so to a lint all work has a guard. Removing parts one at a time, on the 14:

| Without | Still proven |
|---|---|
| the second definition of each result | 13 |
| the test of the record's insert | 11 |
| the branch around the activity | 11 |
| both branches | 0 |

A plain insert replaced the test, and the analysis of dependencies ignored the branch: 9 races and 93 other obligations were
still proven, as several analyses walk branches on their own. So lints now get the operation with an empty `let` in place of each
added step, which keeps all indexes: 1 and 62. The last race was a stale copy, which the monitor misses because it replays an attempt against the
history. Race freedom concerns one run, so it is now checked without the history. The patterns of losses that need no retry run on the plain form too.
The price is a false unknown where a history repairs what a lint reports.

## The lints themselves

Three had faults that users can reach without a construct. `published_copies` and `projections` did not match a key with a literal
part, and `dropped_retries` counted a statement of another branch. A publish under `on_timeout` of a `transactional` subscriber also tests the
outcome, since no lint follows its flag; one under `on_error` is refused.

## What is left

A user can write the indirection by hand, with a table from one identifier to another: see [looked-up keys](looked-up-keys.md).
