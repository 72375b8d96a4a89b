# How many harmless edits the gate blocks

The target is at most 2% on the company with flows, with no seeded bug passed. It had never been measured. `benchmarks/gate_accuracy.py` checks each edit
against the base, as `check --base` does. The companies have a fifth of the usual size and no wide handlers. The labels are the generator's, so model-labelled.

| Seed | Bugs passed | Other edits | Passed | Only a mark or an opt-out | Another weakening | A new unknown | A new counterexample |
|---|---|---|---|---|---|---|---|
| 41 | 0 of 7 | 143 | 77 | 30 | 21 | 14 | 1 |
| 42 | 0 of 11 | 139 | 56 | 47 | 13 | 23 | 0 |

Three earlier seeds, without the causes, blocked 55 of 141, 67 of 141 and 73 of 143, and passed none of 25 bugs. **The target is missed by far.**

| Cause | What the edits do | Why it stays |
|---|---|---|
| A mark | Each edit of a saga adds an audit table with `bookkeeping`, and so do many new handlers | The mark is trusted. An append under `fresh()` is a log or a ledger entry, and only a reviewer can tell which |
| Another weakening | Mostly they edit a step behind a seeded bug or a hazard of the base | The known finding would hide a second one |
| A new unknown | The new step needs a fact that the team omitted, or two subscribers now add one amount | The generator does write those steps |
| The counterexample | The fix of a bug fails the check of its rollout | It was wrong, and is [repaired](rollout-of-a-new-outbox.md) |

## The counterexamples of edits without a seeded bug

Seeds 1 to 6 at scale 0.06 had 564 such edits, of which 3 got a new counterexample. A model read each trace, and all three are real executions of the edited design.

| Seed, edit | The edit | The trace |
|---|---|---|
| 1, 6 | adds an increment behind a version guard | Another operation of the base lowers the version, so the guard passes twice. The base has that finding for other work |
| 4, 43 | adds a second publisher to an ordered topic | Its order is lost, and a handler of the base that lacks its version guard lets the older message through |
| 5, 43 | adds a subscriber that publishes before its inbox | A receiver of the base publishes twice for one message |

So the generator's edits without a bug are not harmless in the gate's sense, and no rule was relaxed to meet the figure. Without the marks, 72 of 205 are still blocked. A fair measurement needs a base without findings and
edits that a second author has labelled. One avoidable block was seen: a new literal field in a publish beside a known hazard.

## On a proven base

`--correct-base` declares every fact, seeds no bug, and removes each handler that is still not proven, with its callers: 70 of 941 obligations were unknown for hazards that the generator had not seeded.
Seed 7, a tenth of the usual size, 200 edits, before and after the rule for [edits that change nothing](edits-that-change-nothing.md). The labels are the generator's.

| Edits without a seeded bug | Proven base, before | After | Base with its 70 unknowns, before | After |
|---|---|---|---|---|
| Passed | 133 | 133 | 100 | 101 |
| Blocked for the review of a mark | 45 | 45 | 37 | 37 |
| Blocked by a new unknown | 7 | 7 | 31 | 31 |
| Blocked by another weakening | 6 | 6 | 20 | 19 |

No edit with a seeded bug passed. Of the six other weakenings, three opt out or lower a level, and three add a publish that leads to a `bookkeeping` delete on a table which the input also writes as work.
Apart from marks and opt-outs, the gate so blocks 10 of 143 edits, or 7%, and misses the aim of 5%. Seven of those are verdicts of the checker, which no rule of the gate can pass.

The generator never respells, so the new rule gains almost nothing here. Most blocks on the usual base come from its unknowns: the edits that were examined add a publish or a write beside a known hazard, where a second one would not show. No such rule was relaxed.
