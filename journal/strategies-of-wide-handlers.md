# Where the workers' time went on wide handlers

The workers were tuned on generated companies. On one that an independent author wrote, the first 1,290 of about
13,500 checks took 1,790 s, and 23 of them reached a cap of 60 s. Nearly all were wide handlers in shapes that our
generator never writes. All times are CPU-seconds of single runs on a loaded machine.

## The first strategies must explain a correct design

The solver compares totals by refinement (docs/solver.md). Each execution that no strategy explains costs two queries
and adds a strategy that is special to it. When k steps each need such a strategy, the combinations multiply: each
further call cost five times as much. So the growth law depends on the first strategies, which copy each choice from
the checked execution. They now copy from the attempt whose effects show that choice (`solver/dependent_steps.py`).

| Shape | Checks | Before | After |
|---|---|---|---|
| A callee's outcome is stored, and read back by later attempts | 74 of the company | 1,095 s | 216 s |
| Three fallbacks, stored branches, `expired()` or best-effort calls | written for the test | 142 s | 15 s |
| Three calls that depend on an outcome, late calls, lost replies | written for the test | 117 s | 40 s |

In the first row 18 unknowns by deadline were decided, and in the last three. 43 solver checks of a generated company
kept their results and their time (236 s and 230 s). No strategy can change a verdict.
`tests/solver/test_wide_handlers.py` counts the strategies of each shape.

## Checks that need no search

| Change | Gain |
|---|---|
| The rules accept an `on_error` that logs before it fails | about 1,500 of 2,500 s of a sample |
| A join drops the branch that an earlier exit on the same condition excludes | about 140 s more |
| The relaxation knows that two types of a channel never share an identity | checks of typed forms: 177 s to 85 s |
| The rules know that too (`rules/separate_types.py`) | 18 such checks: 178 s to 10 s, and two unknowns proven |
| The probe for failing inputs ignores inserts under distinct literal keys | six unknowns by a limit, in 1,290 checks |

Integer constraints that only bound values and differences no longer go to Z3, whose context alone costs 7 ms. That
covered all 839 queries of a sample, at 0.1 ms each.

## A generated company

With flows, 11,343 checks took 906 s in one process for each core, before these changes:

| Part | Time |
|---|---|
| Checks that the rules decide | 232 s |
| Checks that use the solver | 573 s, of which MiniSat 213 s |
| Checks that repeat another one with resolved keys | about 200 s |
| Checks of typed forms | 91 s |
| Replays | about 50 s |

The rows overlap. Afterwards the company took 749 s, with no check over 17 s or at a limit. The independent company
took 423 s for 14,761 checks, with none over 15 s or at a limit, and 449 s more for 22 searches across services. Both
figures include the changes to sagas and to the kernel. Real workers cost more: see cost-of-resumptions.md.

A second independent company, to which none of these changes was tuned, took 565 s for 14,684 checks. The longest took
9 s, and none ended at a limit.

Most of the remainder belongs to *faulty* wide handlers: after the first finding, the solver proves that there is no
further one. Those proofs have no small core, and take about 1,400 propagations for each conflict.

## What failed

- **A SAT solver of our own, in C, with the order of clocks as an online theory.** The guess was that restarting MiniSat
  after each lemma dominates. Three heavy checks went from 35.4 s to 32.2 s, with the same 76 ns for each propagation.
  The VMTF heuristic was slower. The formula is too large, and the engine is not the cause.
- **A rule for what remains after the dropped inputs** of a finding: little gain.

## What still stands in the way

- The proofs that no further finding exists: 308 s for lost work alone, over two generated companies.
- The rules refuse an `on_error` that inserts or publishes, and compensations: 2 to 4 s of the solver for each.
- A decision that is stored in a row which other inputs share takes 3 to 10 s.
- A trial that reaches its limit is not resumed.
- A check with resolved keys runs beside the plain one. Where neither is proven, it costs 107 s of the 749. Requesting
  it only after a proof would save that, but would double the wait for the slowest proofs.
- The solver lacks continuations. A wide operation that feeds a subscriber before its last write has only the kernel,
  and one such check of a generated company still reaches the limit on states.
- A list of four inputs, which resets a guard of a wide handler, can need over the solver's 150 million units.
