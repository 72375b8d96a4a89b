# The search of several services

## The problem

A correct booking saga had 21 of 21 obligations proven, and so had five broken ones, such as "a decline is reported as paid". Each
service was right alone. Once `flows` and `once_per` could state the rule, nothing decided it: all but one rule's cases were unknown.

## Options

All labels are model-labelled.

| Option | Result |
|---|---|
| Compare every execution with serial runs, without a declaration | The prototype flagged 358 of 479 faults that only a lint stops, and 70 of 730 correct models against 25. 105 of its 132 misses depend on intent. In the generated company it flagged 39 of 120 sampled cycles, and 54 exceeded 5 s. Not built as a default. |
| A concurrent run without faults as the reference | 20 of 452 faults: most of these bugs need no fault. |
| Six more questions that use no names | Each added 1 to 31 catches, at up to 27 false alarms. They are patterns again. |
| Declared counters | The prototype flagged 36 of 36 faults and none of 15 fixes, with declarations that knew the fault. **Chosen.** |
| Keep the prototype's explorer | It samples values at 7,000 states a second, so it proves nothing. |
| One slice with qualified tables, in the kernel and the interpreter | **Chosen.** Subscribers were continuations already. Cache, workers, partitions, may and must, and replay apply unchanged. |

## Wrong guesses

- **Counters as bookkeeping tables that the steps write.** The prototype's notes advise that. An upsert in the user's transaction takes
  a row lock and can conflict with a snapshot, which removes executions and so gives wrong proofs. A count is evaluated at its step, is
  deferred like a publish, and changes a cell that no statement locks.
- **Reuse the arrivals of continuations as they are.** They merge a message with an equal unsettled one, and disable a publish at their
  capacity. Each cut-off would have been a proof here. A copy now gets an input of its own, and a full table of inputs is a limit.
- **Budgets for each input.** They grow with the length of the saga. One count of faults does not, and it is a budget for subsumption.
- **Eight slots suffice.** The first run decided 11 of 18 cases. In the sagas, attempts that had started but taken no step, or had none
  left, filled all slots. Starting an attempt with its first block and ending it with its last gave 17 of 18, and each saga took 0.8
  to 1.3 s of one core. The same change also tried the may trace in the must semantics first; the two were not measured apart.
- **In the must semantics, a key expires only once every input with a shorter window is settled.** That included roots that had not
  arrived, so the kernel's search of one component gave a trace that did not replay. It now concerns only inputs that have arrived.
- **Pickle the check into the snapshot.** An unpickled string is not identical to the default of its member, so `msgspec` wrote it, and
  the digest that the gate compares changed. The snapshot holds the encoded task.

## Evidence

`tests/differential/test_composed_search.py` generates models of up to three services. It compares the kernel's states and marks with
the interpreter's, each reduction with the plain search, a proof with the search of all operations, and a warm pipeline after an edit
of each operation with a new one. The first two use at most one fault, and skip the scenarios whose plain search is too large.
The kernel at first marked a step as reached although `assume` discarded that transition, and the test allowed for it. It now restores the
mark. That does not make the rule against empty proofs notice an `assume` that excludes a counted step: both engines mark a call that times out, and a
write before its commit. So a search for a violation of a condition that each count, or each final state, violates shows that
`assume` admits one. A proof lists the `assume`.

Those tests compare engines, so they passed while the *scenarios* were wrong. An independent test then wrote 107 pairs from the user
documents, the later ones aimed at gaps that the earlier had shown. **11 of the 107 faults were proven,** 82 disproven and 14 unknown; 101 repairs were proven.

| Cause | Faults | Change |
|---|---|---|
| A list had one setup root of each source, but two roots can each need a row of their own. One seat was sold twice without a fault. | 7 | Each root brings the roots that insert its rows. More than two give unknown. |
| No root carries a `fresh()` value or a result, and two results are never equal. The search of one service has further variants for these, which this one skipped. | 3 | Unknown if such a value is connected, by copies, keys and comparisons, to a root's field. |
| `row.granted <= 2` cannot fail with two roots. | 1 | Unknown until `bounds.inputs` can pass the constant. |

Afterwards no fault of those pairs is proven (88 disproven, 19 unknown), and 96 repairs are; these are tuned figures. The pairs are in
`tests/intent/flow_pairs`, but for one repair that takes over 20 s.

## Amounts that are no literals

The rule for constants read only literal amounts. So `row.paid <= 100` was proven without any guard, for amounts from 1 to 40 and two roots.

| Option | Result |
|---|---|
| Take the `max` of the field's type | It misses an `if` that caps the amount, a computed amount and a stored one. Any static upper bound gives too few roots. |
| Assume the amount 1 | Each limit above 3 needs a declared bound, and none above 61 is provable. |
| Search for a count whose amount is at least `limit // roots + 1` | **Chosen.** It is independent of the source of the amount. A bisection names the needed bound. |

Alone, that leaves a guarded stock of 1000 with amounts up to 10 unprovable, since it needs 101 roots. So the check then removes the ends of the
input ranges. That only adds executions, and one root can use up the stock. List types and amounts that an `if` caps are not widened, so they
need the higher bound.

One largest amount was a wrong guess: with a first payout of up to 60 and later ones of up to 30, two roots still gave a proof. The first and
the later amounts are now measured apart. That failed in turn if the one large amount could be counted in either position.

| Option | Result |
|---|---|
| Require two large amounts in one execution | Not built: a correct guard of 100 never admits two of 51 either |
| Require that the bound reaches the limit exactly | Not built: 60 and 40 reach it without a guard, and a guard at 80 never does |
| Search with one further root | Alone, it misses 60 followed by amounts of 1 |
| Find the counter's maximum, and require that one further root does not raise it | **Chosen.** A guard stops the growth, and nothing else does. It closes all three, and a stored limit |

These searches have no faults, and run only for an amount that is no literal. A guard at the limit costs three, and a lower one a bisection.
No labelled proof was lost.

## Sums that need three roots, and sums that go down

A guard that stores only the latest amount passes any two roots, and an independent pair was proven. Raising the bound to three for each flow with amounts took 5 to 10 times as long, since each
search for an amount repeats all lists. So three roots without a fault are searched once, after the proof, and only a violation counts. That added up to 1 s to 15 of 16 models, and 4 s to one.

A stored sum that releases lower again is unknown, because its later values include some that no counts explain. Omitting them if a field has no `max` was **a wrong proof:** an `if` can cap the
amount, and a conjunction reaches both sides of its `if` without the comparison ever changing. It needs marks for each comparison, which the kernel lacks.

## What followed

[callees-and-cuts.md](callees-and-cuts.md) has callees, the cut and further findings. Before the cut, with `once_per` by a name on each
external of the generated company at scale 0.3, 13 of 14 slices had 126 to 266 roots.
