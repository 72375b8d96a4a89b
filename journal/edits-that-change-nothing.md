# Edits that change nothing

**Problem.** The gate blocked about half of the generator's edits without a bug, and a gate that is always overridden protects nothing. That figure mixed causes: its bases had findings, and its edits added marks and real hazards.

**Measurement.** 22 kinds of edit that are harmless by construction (model-labelled, before any result): 12 spellings, 6 renames that are safe to deploy, and new fields, columns, queries and idle subscribers.
A seeded draw applied them to the models of `tests/cases` and `tests/corpus`, and ran the whole gate with its rollout.

| Base | Edits | Blocked before | Blocked after |
|---|---|---|---|
| Wholly proven | 155 | 4 | 1 |
| With a finding or an unknown | 930 | 259 | 21 |

So the noise came from the rules for steps behind a known finding, which compare digests of steps as they are written: a `let` was blocked in 72 of 87 models, and `== true` in 36 of 57.
Only the blocked edits were run again. Two of the remaining ones also renamed a lock, so their label was wrong. Of the others, 11 add a column to a faulty write, 7 move arithmetic or `fresh()` into a `let`, and 2 add a reader of a marked table.

**Options.**

| Option | Result |
|---|---|
| Digest the normal form of each step | Not built. It changes every stored digest, and covers neither an early `return` nor a rename. Each of about ten rules would need it |
| Compare by the decision diagrams of `rollout/work` | Not built. They model one iteration of a loop and no result, which suffices to find a loss, and not to prove that there is none |
| Omit the weakenings of each respelled operation | Not built. A weakening of one operation can come from the edit of another |
| Prove that the whole edit is equivalent, in the run that has both models | Chosen |

**Design.** `rollout/spellings.py` matches the normal forms of two operations step by step, up to the names of bindings, mirrored comparisons, the order of branches and the place of the steps after an exit.
A respelled operation needs no rollout. `rollout/equivalence.py` also compares all declarations, facts, counts and entries of `accept`, under the renames that the rollout has recognized, and admits new fields with a literal or an input's value.
The comparison then omits each weakening, and each change that keeps its verdict. A verdict that falls still fails.

**Wrong guesses.** An `if` with two empty branches seemed to do nothing. A test of the gate showed that its `expired()` lets time pass, and 2 of 1,582 mutants that its test for `null` makes a field nullable. No other mutant was taken for equivalent.
The digest of an external also included `renamed_from`, so a declared rename was blocked in 10 of 41 models.

**Left.** A respelling beside another edit is compared as before. So is a guard that skips more often behind a known duplicate.
