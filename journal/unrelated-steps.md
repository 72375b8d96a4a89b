# No unrelated step may turn a faulty design into a proof

## Problem

Each independent test found new wrong proofs. The lints prove unless a pattern matches, and each pattern had been narrowed until its correct twin passed. Most exemptions asked about the whole operation ("has it other work?", "has it any test?"), so one more step hid the fault. Repairing the reported models one by one had not ended that.

## The law as a test

A change that keeps a fault must give no proof. `tests/support/hiding_rewrites.py` has such changes. The first run applied 19 of them to the 1,469 faulty models of `tests/bugs` and `tests/cases` that take under a second, and counted those in which a labelled obligation became proven or accepted. It already had the repair of `accept`. The labels are model-labelled.

| Rewrite | Models that it changes | Proven before |
|---|---|---|
| An insert into a new table, first or last | 1,469 each | 20, 14 |
| A keyed call, first or last | 1,469 each | 32, 29 |
| An unused `read_only` call | 1,469 | 8 |
| A test of a row without a writer, or of a `read_only` call | 1,469 each | 37, 28 |
| An accepted repeated or lost email | 1,469 each | 29, 24 |
| Seven flags that select a log entry | 1,469 | 0 |
| Default handlers spelled out | 1,469 | 7 |
| List columns as `string` | 391 | 27 |
| `initial` without values, or omitted | 174, 1,147 | 12, 13 |
| `retention` everywhere | 1,418 | 0 |
| Amounts doubled, plus a fee | 136 | 3 |
| Names of bindings reused in another branch | 1,450 | 19 |
| One fact or all facts deleted | 1,219 each | 0, 0 |

The run took 8 minutes on five cores. CI runs one pair in 100, and every pair that was proven once.

## Decision: an exemption covers a step

A step is excused only by something on which it depends, and which the competing inputs can change.

| Exemption | Was granted for | Is granted for |
|---|---|---|
| A failed outcome is handled | any step that differs, stores or sends it | the steps that test or use it, followed through rows, statuses and messages |
| An input has reacted to a shared mark or a coarse key | any work of the attempt | work that the table of the mark decides |
| A status or a copy is guarded | a test of anything | a test of a table that the operation writes, or a call that names the row |
| A write records a call | any earlier call | a call on which it depends, or with its target or key |
| A miss is tested | any step behind the test | that step, unless the miss leads to undoing work |
| A callee has its own test of early inputs, or claims what it reports | any work of the callee | a write of that table |
| A timer or a poller can undo work | any call | a call that `compensates`, has the same target, or depends on the row |
| A receiver reports its own work, and is no relay | any work | work that the send depends on, commits with, or shares data with |
| A cycle of messages can end | any test | a test of something that a turn changes |
| An early input is handled | any `abandoned` or `rejected` return | one behind a test of a table that the other input writes, with `expired()` false |
| A failing input can return | any test of a row | a test of a row that can change, or one that leads straight to a `fail` |

A `string` column is a status with the literals that steps store or compare. An amount is followed through arithmetic. A column that `initial` leaves open can be unset at any value. The two definitions of an ignored decline are one lint now, and provider keys and sent identities share one definition of a preserved field.

## A second set of rewrites

Once the first set proved nothing, nine further rewrites were written and run on the 1,007 faulty models whose label rests on an unknown. Each count is before its own repair, so it shows how far the first repairs carried.

| Rewrite | Proven | Cause that was left |
|---|---|---|
| A pause switch that fails; an audit message | 0, 0 | |
| A test of a switch that a request changes | 6 | Any writer made a row count as state. A literal key names no entity |
| A `read_only` call with the identity | 6 | A `fail` on its answer counted as the end of a cycle |
| An age limit | 3 | None: it ends an input that would fail for ever |
| An insert in each branch with work | 4 | Any write after a miss counted as undoing. One is a real repair |
| A counter that all operations share | 33 | Any table that both write counted as a tombstone. It must now decide a step |
| One name bound by a read in two branches | 18 | The lints found no definition. They take the first |
| The steps of each subscriber moved into a callee | 76, see [forwarded callees](forwarded-callees.md) | Most lints ask for the topic of an operation |

A lint also yields a hazard for each target now, since an `accept` of the first hid the others.

## Options that lost

- **Coarse triggers in place of the lints** had lost 397 of 1,320 correct obligations before ([retiring lints](retiring-lints.md)).
- **Running every lint on a copy of the model without its unrelated steps** would double the planner's work, and needs the same decision about what is unrelated. It was not built.
- **Changing the dependencies of the race monitor,** so that a partial exit no longer counts as noticing a miss, also removes dependencies that make work stale, and so can add proofs. Only a handler that just fails is ignored there. The other exits are removed in a variant of the slice, which gives unknown.
- **Requiring `compensates` in the race monitor** disproved a correct refund without the mark. The variant gives unknown, and names the mark.
- **Any value as unset, for every column that work uses,** blocked two tombstone patterns whose only use of the column is an increment. It now needs a test of the column, or that its value is sent.
- **Every test of an unwritten row as permanent** blocked a subscriber that waits for a column by `fail`.

## Cost

Of the 506 labelled models that were wholly proven, 9 lost that by these changes, and 6 further models lost a labelled proof. That count leaves out changes to flows and constructs. One of the six pinned a wrong proof, and a message whose identity an index finds was repaired in the lint. Each of the others has its proof again with one kind of declaration, which is in the model now. The cookbook's optional key needs `unique`. On the company of seed 4217, the lints found 49 further hazards beside about 1,100, of which 32 are `ignored-miss`. The three of those that were read each call a provider before a claim that can miss.
