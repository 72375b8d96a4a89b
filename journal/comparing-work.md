# Comparing the work of two models

**Problem.** The gate compared reports, and passed whatever no summary described. A design review mutated 462 proven models, ran 1,000 mutants, and read 40 of the 205 that stayed proven and passed.
25 were real faults: deleted work, a lost version or status guard, a lost rollback, an event before the test of its conflict, a `fail` turned into a `return`. No requirement says which work is owed, so no search can find these.

**Options.**

| Option | Result |
|---|---|
| A digest of each step's path conditions in the report, and any change is a weakening (the review's prototype) | It stopped 139 of the 205. It also blocked 10 of 41 harmless test edits and 2 of 36 repairs, took `x == true` for a change of `x`, and missed locks, rollbacks, swaps and `fail`. It exempted a whole operation once the edit resolved any finding, so deleting the faulty step counted as a repair. |
| `rollout/conditions.py`, which has the conjuncts of each path | Not built. A conjunct is a digest, so `outcome == ok` and an early return on `declined` differ, and a commit is no part of a path. |
| Z3 for each pair of conditions | Not built. An implication does not tell a lost guard from a changed business condition, and planners fork. |
| Decision diagrams over finite domains | Chosen. |

**Design.** `rollout/work/` walks each edited operation once for each release, and gives every step the condition under which it takes effect, including the commit of its transaction.
The variables are the outcome of a call, the presence of a row, a column or field with listed values, and the order of two values. The Boolean of a write is a formula over these, so a `where`, a read with an `if`, and a failing insert give the same variables.

From a diagram follow the values of each variable that exclude or restrict the step. For an outcome, a row or a version, these must stay. Any other test is a business condition: its column or field must still be tested, or be replaced by a newly tested one.
The edit is walked twice. The second walk adds what no step spells out, such as that an update needs its row. Only the edit gets that credit for the tests of other rows. Whether a write needs or excludes its own row is compared between the second walks.
A `fail` is treated as the guard of the acknowledgement, which reuses the same comparison.

The result is stored with the rollout, because only that check has both models. A repair is recognized in the comparison of the reports: a loss names its targets, and passes only if the edit resolves a finding of the service on one of them. Deleting the last step on a target is never a repair.

**Measured.** All 10 reviewed mutants and the 5 known pairs now fail the gate. Of the 100 pairs of a faulty design and its repair in `tests/cases` (without `handlers`), none that passed before is blocked now.
Of the safe edits in `tests/rollout/edits`, four now need a review, as intended: two remove an inbox, one a lock, and one a call.

A further 1,000 mutants of 191 proven models, with another seed, left 372 proven. The first version passed 48 of them, which its author read (model-labelled).
Nine were deleted work or a lost protection, and led to the rules below. Of 107 faulty mutants that were put behind a known finding on their target and decided within the time limit, none passed.

A tester who had not written the rules then read the survivors of another seed, and found real faults among 5 of the first 40. With hand-written pairs, that gave 18 wrong passes.
All 18 now fail the gate, and no further repair in `tests/cases` does. Those rules were written for these pairs, so they are no measure of what is left.

Of 1,000 mutants of a fourth seed, 354 stayed proven and 32 passed. Their author read all (model-labelled): three deleted the test behind a status such as `taken`, which is now a weakening.
The others reorder steps, move one that needs no transaction, drop a redundant test, or negate a test of an input field.

**Noise.** `python -m benchmarks.gate_accuracy` (seed 1, 200 edits) before and after this release. The second pair of columns has `--wide-share 0` and no seeded bug in the base, which still has findings from absent facts.
The generator labels the edits, and no reviewer has. Both releases block every edit with a seeded bug.

| Edits without a seeded bug | Before | After | Before, without bugs | After, without bugs |
|---|---|---|---|---|
| Passed | 104 | 99 | 90 | 77 |
| Blocked for the review of a mark | 42 | 36 | 66 | 56 |
| Blocked by a new unknown | 23 | 32 | 13 | 27 |
| Blocked by a new counterexample | 3 | 3 | 0 | 0 |
| Blocked beside a known finding, or by another weakening | 17 | 19 | 15 | 24 |

So the gate blocks more than before, and far more than the goal of 5%. Of the 18 further blocks, one deletes a call, and two add an operation below the default level.
The other 15 are beside a finding or an unproven dependency. Two of them were traced to a receiver whose proof needs the order of its senders, and the rest were not.

**Wrong guesses.**

- A deleted step passed if another route did its work with the same key, as in the last step of a safe order. Three mutants deleted real work that way, because the other route had other values or a condition. The exemption is gone.
- A `bookkeeping` write could always be deleted. Two mutants so lost a stored result that a later step read.
- A `where` and a read with an `if` were equal in both directions, a row lock was known by its table alone, and an update could move before the insert of its row.
- The first iteration stood for a loop, so a `return` at its end lost nothing. An upsert could replace any write. The test of one row stood for that of another in the same table.
- A repair excused every loss on its target, even if a declared fact had resolved the finding, or the lost test was that of a balance.
- A lint could read the condition that a rollout merges from both releases. It left that undecided even if both agreed, so `!= ok` for `== declined` in a callee failed the rollout.
- Steps with equal keys and values were to be merged into one piece of work. Deleting one of two branches then looks like a narrower condition, so a merge must imply the old condition.
- Each earlier call's success was to be a guard. Every swap of two steps would then be a weakening, although the search checks those.
- The outcome of a provider and that of the operation which now calls it were unrelated, so moving a charge behind a callee lost a guard. Paired steps now pair their outcomes.

**Limits.** A negated test of an input field or of a sum is a changed business condition, and passes. So does another value in a write, unless it is a literal that an outcome chose. An operation with over 300 variables fails closed.
