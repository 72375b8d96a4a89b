# Proofs of flows that no search could have broken

All labels are model-labelled.

## The problem

An independent test, by a model, had `used <= 2 * bought` proven without any guard. It also had two cancellations of one paid order proven, and two approved claims
for one shipment. The roots and faults of the search were guessed from shared tables and from the constants of the conditions, and each gap in the guess was a proof.

## Options

| Option | Result |
|---|---|
| More patterns in the planner: split a topic by its literals, follow `assume`, multiply factors | Not built. Each closes one case |
| Ignore all guards, and require a violation | Rejected on paper: the test `if not exists(payment): fail` is ignored too, so two cancellations suffice and the payment is never added |
| Ignore the guards that the counted path writes | Rejected on paper: `where: status == approved, set: {status: paid}` is a guard and a prerequisite at once |
| Let each write be lost and each call omit its key, and require a violation of the condition | It keeps prerequisites. But one redelivery then breaks `<= 1` with a single root, and a condition that holds by causality can never be broken |
| The same slice, with one attempt for each input, and a witness for each pair of counts | **Chosen** |

`checker/needed_lists.py` takes the smallest lists that reach each count from the marks of the search that has just ended, which costs nothing. The sum of two such
lists always suffices for both counts. If the planned lists have that sum, no further search could raise the bound, and none runs. Otherwise the slice without guards
shows the smallest part of the sum in which the counts meet, and the proof must cover it.

- **Faults are computed, not searched.** Without its guard, a poller repeats for free, so the witness needs no fault where the real design needs one for each repeat.
- **The whole sum is optional.** Two counts of a topic with three stages would need six roots of any type. It is searched within the limits of a trial, and a violation counts.
- **Resets** need a root that is no setup: three scans set a status, reset it and set it again. The first version added a third root only for a cycle in the
  values of a column. A new design then had a proof in which the third root merely changed a stored route. So three roots without a fault are always searched within those
  limits, and four for a cycle of three values. If only those lists reach a step, they join the proof.
- **A replay** accepts any list of the slice's roots, since the plan does not have the added ones.

## The same kind, elsewhere

| Gap | Change |
|---|---|
| Roots were computed on the cut, so a cycle outside it removed one, and every topic behind a cycle got one | Only a cycle that nothing else in the whole model leads to gets roots |
| A branch behind a limit had to be reached only if the limit was a literal | `checker/limit_tests.py` follows counters through columns, messages and bindings |
| A later independent test paid a bonus at the first and the tenth ride. A later row reaches the tenth, but lacks the first count | In one further search a stored counter can skip to its next threshold. That omits counts, so it tests only upper limits, and gives unknown |
| Each expiry cost a fault, so a second guard with a `retention` gave a proof | An expiry is free. That exposed a redelivery that got a retry window of its own, which it no longer does |
| An `int` and a string never met in one row | Unknown |
| All `sequence` fields were one counter | Only those of one field and channel are, except under `ordering` |
| A flow without any limit on a call silenced `once_per` | The external keeps its question |

## Cost

CPU-seconds of the composed checks of the generated company with flows (seed 9127, 420 services, 24 sagas), in one process on a busy machine. The two versions ran side by side three times.

| Version | Composed checks | With loading and planning | Verdicts of 131 flows and externals |
|---|---|---|---|
| 200e1448 | 5.2, 5.7, 5.4 | 18.3, 17.2, 17.4 | 120 proven, 8 unknown, 3 disproven |
| With this and [the added executions](bug-composed-search-lacked-executions.md) | 6.9, 7.0, 7.3 | 19.1, 19.2, 20.2 | the same counts |

One root reaches each count of those sagas, so they need no search without guards. The difference is that of the third root and the added executions, which were not measured apart.
The 24 models of `benchmarks.flows` from seed 5000 took 7.0 CPU-seconds before and 11.1 after, in one run each, and the slowest 2.1.
The slowest new case needs two setup roots of its own topic, and takes 3.9 s.

## Evidence

- With every guard and key disabled, each proven flow and `once_per` in `tests/intent` has a violation, but for one that then needs 101 roots, one whose `assume` discards it, and three orders that hold by causality (`tests/differential/test_labelled_flows.py`).
- Of nine further faulty designs that the author of the change wrote, seven were disproven at once, one was unknown and one was proven. All nine are disproven now, and their repairs are proven.
  That is a tuned figure.
- Six more were aimed at gaps that a reading of the new code suggested, and five of them had a proof: a list that is longer than the bound, amounts that only faults add up, a limit in
  the `before` of another counter, a condition on four counters, and an `assume` that repeats the invariant. Four are disproven now, two are unknown, and their repairs are proven.
- Of eight more, one had a proof: a release that resets the whole count needs five roots. The roots of the other counters are now added to the optional lists.
  A fault that needs more roots than those lists have, or a list beyond the limits of a trial, still gets a proof within the stated bounds.
