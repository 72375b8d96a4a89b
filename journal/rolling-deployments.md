# An edit is checked while its base still runs

A provider key that changes from `order_id` to `[charge, order_id]` is correct in each release, and the gate said "No change against the
base". Each order that one release begins and the other retries is charged twice. Of 22 unsafe edits, the gate passed 19. All labels below are
model-labelled, none of the sets was blind, and times are from a busy machine.

## What to check

| Option | Result |
|---|---|
| A changed key, inbox or identity is a weakening | Cheap, but it gives no trace, misses guards, locks and statuses, and asks for approval of safe edits |
| An opt-out as a runtime fact, `rollout: drained` | An absent fact can only give unknown, never a trace. So the opt-out is in `requires` |
| Teach the engines two releases | Thousands of lines in each of three engines |
| **Lower both releases to one model** | No engine changes. Each attempt chooses its release with `expired()`, which is true once faults have stopped |

A prototype rewrote YAML, and ran `check` three times:

| Edits | Result | Searched | Median CPU-seconds: edit, lowered |
|---|---|---|---|
| 22 unsafe pairs | 15 disproven, 6 unknown, 1 missed | 18 | 0.7, 1.6 (all pairs) |
| 22 safe pairs | no alarm | 10 | |
| 42 gate cases that expect exit 0 | 7 alarms | 16 | 1.1, 1.2 |
| 100 edits of a company of 17 services | no alarm | 8 | 3.6, 3.8 |
| 8 wide handlers with a changed key | 8 disproven | 8 | 1.8, 2.1 |
| 120 pairs of a bug and its fix | 16 alarms, 37 notes | 113 | 0.8, 1.6 |

With one branch between the two whole lists of steps, four safe pairs alarmed, so the steps are aligned. A `read_only` call could also select
the release, but nothing then says that the old one stops. The miss was an inbox that is created again under a new name, which the prototype
took for a rename. Distrusting renames caught it for one more alarm, hence `renamed_from`.

The package lowers the compiled model, so `match`, loops and spelling need no code of their own, and the services that the edit leaves alone stay the same objects.

## Which names are only names

The prototype trusted every renamed field. But a field that a publisher and its subscriber rename at once is a classic fault. The rule is now
whether the deployment can change it: a field that the model sends is new, and a field of an outside sender is renamed. A renamed column keeps its rows, and makes
the old release fail, which a retry survives. Pairing two removed columns of one type by the order of their names gave a false alarm, so the pairing that keeps the steps wins.

## What no search sees

The baseline of the lowered model mixes releases too. So an old writer with a new reader is a valid execution to it, whatever the reader then skips.
The prototype had a rule only for moved work. Two further analyses compare the work that each release of a reader can reach: for a literal, a field or a row
that only one release writes, and for a key that writer and reader change together. Of the 59 further unsafe edits in `tests/rollout/edits`, which also has 84 safe ones, 10 rest on these
three analyses alone. They give unknown, as they have no execution. Moved work first needed a route between the two operations; that missed two requests
for one order, so any two operations now count.

## False alarms, and their causes

| Safe edit | Cause | Change |
|---|---|---|
| A reader learns a literal or an outcome before anything writes it | The merged type admitted it | Only literals that some release can write are admitted |
| A publisher starts to fill an `optional` field | The two messages differ, which is `duplicate-work` | The receiver is checked with and without the field, and the sender with the edit's step |
| A keyed call moves behind a callee that also stores a row | The two routes were not equal | One route may have further work on other targets |
| An inverted `if` around a compensation | It undid only the step of its own release | Inverted branches are paired, and a compensation covers both releases |
| `fresh()` moves into a `let` | A binding of one release looked `null` | Both releases run a `let` that cannot fail |

The last two came from 250 rewrites that keep the meaning of a proven model. After them, 500 more gave one alarm, from the time limit of the experiment.

**A wrong pass that I made.** Pairing two routes by their keyed calls also paired the inserts into a job table and into its renamed copy. No row then
reached the old table, whose poller is gone. A route whose receiver the edit removes is now never paired.

Of 400 random mutations, 211 passed the gate. A forced search of all of them gave 1 alarm, and one without alignment 5, all in models that are faulty
alone or at a limit of an analysis. 650 mutations crashed nothing.

## Fixes

The prototype made every finding of an operation a note if the edit proved any of its obligations, which also excused an unrelated key change. A note now needs a finding
of the base of the same family, on the same target and call, or on work that the edit replaces. A duplicate that needs an expired key excuses none that does not.

With that rule alone, about 55 of 150 random pairs of a bug and its fix failed. Most bases have no finding of the edited operation, but a hazard of a
sender that names the provider. Counting a fixed hazard for the operations on its route left 29. A collision between the old key of one input and the new key of
another then stopped counting. In a last run of 99 of the pairs, 21 alarmed: 10 of the 50 that pass the rest of the gate. Several of those change a key where the base has only an unknown without a target, so nothing ties the two together. They need the opt-out.

## Where the result goes

| Option | Against |
|---|---|
| A second run for each pair | Every pull request pays for its admission and its lease |
| The result cache | It forgets, and holds no unknown of a deadline, so a comparison could change |
| A member of the report | Built first. Equal files then had different reports, which a test of projects and the check of the promises rely on |
| **A chunk among those of the report, which only excerpts and pages include** | A run with a base reuses a report only of a run with the same base |

A base that is only a report has no steps. A notice would let the changed key pass, so each edited operation is a weakening there.

## Cost

| 300 edits of the company of 420 services | First version | Now |
|---|---|---|
| Need a search | 23, of which 17 add or fix a bug | the same |
| CPU time of the others: median, p99 | 4.2 ms, 735 ms | 2.9 ms, 130 ms |
| An edit of a wide handler, median | 102 ms | 14 ms |

The first version followed the routes of every pair of sends while it aligned. Equal steps at both ends of a list are now paired at once. The p99 is a new field in
a topic with many publishers, whose load takes about as long.

A sub-model of the edited services would plan faster, but its slices differ from the edit's, and it hides the receivers. So the whole lowered model runs with the
options of the edit, and the planner derives its plan from the edit's. On three tenths of the company, each of 7 edits then planned one service again, in about the time of the edit's own plan
(0.6 to 7.9 CPU-seconds; 15.5 from nothing). The whole company was not measured with a search.

On a tenth of the company, `check --base` of a seeded bug took 2.5 to 72 s, since the lowered model has each finding of the edit again. The gate fails for those edits
anyway, so they now get no search.

## An independent test

A model that had not seen the package wrote pairs of a base and an edit from the user documents, and labelled them before any run with `--base`. Each half passes alone,
except the base of a fix. It then read the source, and aimed further pairs at gaps. The pairs are the `blind_` and `aimed_` files of `tests/rollout/edits`.

| Set, at its first run | Unsafe edits that pass | Safe edits that fail |
|---|---|---|
| 30 blind pairs | 0 of 15 (12 exit 1, 3 exit 3) | 0 of 15 |
| 18 more blind pairs, of harder shapes | 0 of 12 (10 exit 1, 2 exit 3) | 0 of 6 |
| 9 pairs aimed at gaps in the source (two have an unknown in each half) | 4 of 7 | 0 of 2 |
| 8 variants of those four, written with their fixes and so not blind | 1 of 4 | 1 of 4 |

The documents name most of the kinds that the blind pairs have, so those test the table of unsafe edits more than its completeness. All five wrong passes were between two
operations, where no search looks:

| Wrong pass | Cause | Change |
|---|---|---|
| A threshold, or a kind of message, moves from one subscriber to another (2) | Moved work was a change in the number of steps on a target | `moved_inputs` compares the reachable work for each value of a tested field |
| The same, where the sender passes the field on under another name | Fields were matched by name | Fields that a step connects are one |
| `on_hand - 1` moves from the order to the shipment, which both keep an update of the table | The same count | An assigned column is a unit of moved work too |
| An increment and its decrement are added at once | Each is a new step that nothing observes | `new_counters` reports opposite changes by two operations that share a row |

A wrong guess: the last change first excused a decrement that tests a mark of the new writer. But the old release then closes a marked row without the decrement. The
decrement has to come first. That pull request is the safe edit that failed: its rollout is proven, but a step that no execution reaches is a weakening, so it needs `--allow-weakened`.

A threshold on a column of a row that both operations read then still passed, so columns count as fields. A threshold on a sum stays a wrong pass: `reachability` fixes
one value at a time, and does no arithmetic. That needs the solver on the two conditions.

### Disproofs without harm

Of the 44 gate cases that the check had changed from exit 3 to 1, 13 had a trace that shows no harm of the two releases together.

| Cases | Trace | Now unknown if |
|---|---|---|
| 9 | `surplus-work` of two routes that end at one provider key, through a `bookkeeping` step or behind a new condition | The two executed steps have a keyed leaf in common |
| 2 | `lost-work` of a set that becomes an increment, after a redelivery that the edit alone also gets wrong | The edit has a duplicate on that target, and one input writes it in two attempts |
| 2 | Only the new release runs, with a `null` that only a deleted test of the base admits | An outside sender leaves out a field that the edit requires |

One more finding had a request with both the old and the new name of a field, which no release sends. It is unknown too. A proof would be wrong in all of these, since the search stops
at one execution for each finding, and a harmful one can hide behind it.
