# The time of the checks of faulty wide handlers

Times are CPU seconds on a shared machine with a load of 25 to 100, where equal work varied by a factor of 1.5. A *path* is a check's time if each list of the solver
had its own core. It is computed from serial runs. The company has seed 7411, at commit 19edb9d9, and was also used for tuning.

## Problem

An empty cache took 1,001 s for 10,326 checks: 306 for 9,766 proofs by rule, 591 for the 77 checks that use the solver, and about 100 for the rest. All 28 checks over 5 s are of wide
handlers, and 20 of them are of recoverability. Their paths reach 36 s, against a target of 5 s, since the list with two inputs of the handler is one task.

On six of those checks, MiniSat ran 13,090 times: 4,149 queries were unsatisfiable, 986 had a model, 2,895 models had a cycle of clocks, and 5,060 a wrong comparison. It made 353 million propagations for
210,000 conflicts, of which at least 83 million only complete a model. At its 7 million a second that is 47 of 98 s. So a native loop around MiniSat could at most halve the time, and a factor of five needs smaller formulas.

## What worked

| Change | Workload | Before | After |
|---|---|---|---|
| The projection to one attempt yields the counterexample, and proves the rest after a finding | a race of two inputs, path | 17.9 | 4.1 |
| The projection to writers covers drops and a wide peer | two checks with dropped inputs, paths | 12.8, 8.6 | 4.2, 3.0, with the next row |
| No must search for a dropped input that must cannot drop | the same, that search | 5.3, 4.7 | 0 |
| One trace closes each finding that it shows, and a shorter trace gets no lemmas | the list of two checks with 14 findings | 20.3, 15.3 | about 13 and 10 |
| One order of equal inputs, and whole attempts compared at `concurrency` 1 | four checks with lists of 3 or 4 inputs | 114 | 96, and one limit became `low_bounds` |
| No longer lists for a disproven check that omits some anyway | two checks | 17.1, 10.2 | 6.8, 3.0 |
| The uses of columns, memoized for each operation | share of 1,200 proofs by rule | 7.8% | 1.6% |
| Lists that other workers finished beside a violation stay covered | not timed. It removes a second round of 1 to 7 s from a path | | |

The first row was a wrong guess at first: a small formula had been tried before the large one, with two attempts for each input, and gained nothing. The gain needs one attempt, and a formula that is built anyway.

The arguments for the order of inputs were reviewed before they were applied. The marks of all symmetric inputs come from the first, so "the earliest mark comes first" is a total preorder, in which an input without a mark is last.
The unwinding is complete for each input, so the formula has each renamed execution although the numbers of recovery attempts differ.

## Limits cost findings

Four searches ended at a limit of the solver. With 100 million units after a counterexample in place of 30, and 150 for a longer list in place of 60, none does, and two checks report a finding that the limit had hidden.
The price is 63 s, and two paths of 33 and 40 s in place of 10 and 25. An incomplete check blocks each edit of its handler, which is worse than that wait.

The wrong guess was that a check which reaches the limit anyway waits only for one longer search. The idempotency of `transaction_event_report_bug`, a real handler, found one more violation in each search
of 20 s, and had not ended after 105 s, where the whole model had taken 33. So after two tasks that find a violation and then reach their limit, the old one applies. That check now takes 22 s, and the three of the company stay free of limits.

## What failed, or was left

- **Splitting integer comparisons at once,** as for strings. On the six checks, 98 s became 109 for equalities with one conditional term, 123 for all such comparisons, and 202 with two: the conflicts move to Z3.
- **Both theories on each model.** The values of a model with a cycle of clocks are circular, so their evaluation does not end.
- **Replaying the base's counterexamples.** With all findings closed in advance, which bounds its gain, 17 checks took 212 s in place of 346, and 6 paths stayed over 5 s. The traces in a report would then
  depend on the cache, so an incremental report would differ from a fresh one. Not applied.
- **Consuming `early_inputs: excluded` without a query** would save 32 s, but 174 proofs would list a fact that they do not need.
- **The garbage collection** after a task is 5%, much of it the release of the formula.
- **Rules for the handlers that the solver proves.** They are 15 checks with 40 s in all. Not tried.

The profile of the proofs by rule is flat: early inputs 31%, serial runs 31%, and the rules 28%. The median check takes 9 ms.

What remains is the handler in which each attempt writes. No projection applies to it, and the proof that it loses no further work takes 5 to 25 s in one task.

## Result

The same company takes 846 s in place of 1,001, in one run each, with 25 checks over 5 s in place of 28. The proofs by rule fell from 306 to 241 s although only 6% of that is a change, so much of the difference can be noise.
All verdicts are equal. Seven checks name other targets of a dropped input, since those are now [selected](targets-of-lost-work.md), which can also repeat the last search.

The target of 5 s is missed. On two new seeds, at a tenth of the scale, the slowest check of an edited wide handler mostly took under 3 s, but the worst took 11 to 32 s. Two such edits ended at a limit, one of them as unknown:
four inputs of a handler with a `sequence` have 24 orders and no symmetry.

The slowest check of an ordinary edit takes about 0.05 s at the median, and at most 1.3 s, in the ordinary ones of 82 edits of the whole company. Its worst wait was no check: the rollout evaluated each value of each tested field
for all publishers of an edited topic, in 16.6 s under a profiler. It now does so only for operations whose conditions differ, and the slowest of 130 edits takes 0.24 s.
