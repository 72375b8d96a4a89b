# Retiring the lints

All labels are model-labelled.

## The problem

`lints/` had 16,700 lines, and took most of the planner's time. The aim was 6,000 lines, with no catch lost.

## What each lint catches

Of 1,151 faulty test models whose verdict may be unknown, 518 are proven without the lints. Each was checked again with one lint at a time.

| Measure | Result |
|---|---|
| Lints that are the only catch of some model | 75 of 83 |
| Of the other eight: needed under a rewrite of a model | 3 |
| needed by a model that was then written | 3 |
| never fails, and only collects facts | 1 |
| caught by another lint | 1 |
| Generators and descriptions that can return nothing without a lost catch on those 518 | 21 |

Most of the 21 belong to those eight, or are tested by generated models. Three parts went: the early callback, the absent row and the unstored amount. For the absent row the
question of ignored rows had to cover a later call. Its first form, for any operation, made a correct batch unknown, so it is limited to requests as the deleted lint was.

The wrong guess was that patterns which were added one by one overlap. They hardly do: each was added for a model that the others missed.

## The options

| Option | Faulty obligations kept | Correct obligations lost | Source |
|---|---|---|---|
| Today's lints | 528 of 528 | 0 of 1,320 | |
| Three coarse triggers, narrow: a shared table beside a send, or an external with two call steps | 285 | 397 | `retiring-lints-triggers.py` |
| The same, wide: any shared table, two steps of work, or two sends | 448 | 843 | the same |
| Compare with serial runs by default | 305 of 479 | 50 of 730 | a sampling prototype, which proves nothing |
| The same, and "one root repeats an effect" | 358 of 479 | 70 of 730 | the same |

The first three rows count `idempotency`, `recoverability` and `race_freedom`. The comparison with serial runs was **not built** into the composed search, neither by default nor behind triggers.
The prototype bounds what it can give: behind any trigger, it misses a quarter of today's catches, which depend on intent. And the triggers alone ask about two thirds of the correct
obligations before they keep 85% of the catches. Each faulty model has a correct twin that differs in one step, and telling the two apart is what the lines do.

So the lints stay, each with a code, an entry in the registry and a tested example. **The aim is missed:** they have 17,500 lines, with the settlement by flows and the summaries below.
A flow can now take the place of ten of them in a model that declares one.

## Their cost

`Planner.plan_run` in one process, on a loaded machine, with the CPU time inside queries and derived relations. The companies have 0.4 of the usual size, the tangled ones 0.25. Each of three new seeds
ran once, both versions side by side, with 40 edits.

| Company | Cold, CPU-s | Median edit, ms | Mean edit, ms | Slowest edit, ms |
|---|---|---|---|---|
| ordinary, before | 18.5, 17.4, 19.0 | 69, 24, 91 | 164, 230, 263 | 972, 1,866, 4,099 |
| ordinary, after | 13.9, 15.7, 14.4 | 42, 16, 47 | 72, 149, 153 | 473, 1,145, 2,864 |
| flows, before | 25.5, 23.2, 24.9 | 168, 36, 58 | 873, 420, 1,099 | 5,158, 6,148, 5,924 |
| flows, after | 15.2, 14.9, 14.9 | 37, 21, 27 | 96, 108, 80 | 678, 1,028, 936 |
| tangled, before | 12.0, 11.6, 14.8 | 74, 70, 95 | 138, 180, 419 | 810, 875, 2,919 |
| tangled, after | 9.7, 10.1, 11.4 | 55, 40, 82 | 100, 114, 252 | 447, 812, 1,637 |

Cold planning is linear: 14 ms for an operation of the flows company, and 15 ms at three times its size. What each change gained, in single runs on other seeds:

| Change | Gain |
|---|---|
| Memos of conditions, of the nodes of an expression, and of the writes of an operation | cold 17.4 to 13.5 s |
| Early calls group the callers of an external by the types of their subject | that lint: 52 to under 1 ms for an edit |
| Two sends are traced only to their common targets | double routes of the tangled company: 86 to 37 ms |
| A trace ends at the next send that the same row marks | resends of the flows company: 173 to 11 ms, and 81 false findings fewer, with the row above |
| Siblings are compared up to the first finding of a label | payments of the whole company: 598 to 52 ms |
| Guarded amounts follow only messages with the amount, up to the first use | 138 to under 5 ms |
| Blocked messages walk channels in place of senders | the tangled company at half size: 187 to 35 ms |
| Skipping a target that has a finding, and memos of the keys of a step | none that the noise showed |

The rest is flat: no function has 10% of the time. The slowest edits change a subscriber of a busy topic, which each of its publishers traces again. Summaries that replace those traces
would remove that, but a trace reads cells across attempts, and its values are not comparable between queries.

## The bound on fan-out

A cycle divided the bound of 1,000 deliveries by five, which gave an ordinary company 11 such findings and a flows company 21. Without that factor both had none, but a mean edit of the tangled company
took 7.4 s in place of 0.5. The factor now applies only to a cycle that forwards identities, and both have none. One wide subscriber also gave the finding to all its siblings; it now concerns only those with work on one of its targets.

**At three times the size the bound still fires,** for 213 of 7,800 operations of the flows company. One message there leads to up to 3,200 deliveries. Ten times the size was not run.

## Unknowns of the generated company

A tenth of it has 62 unknown obligations of 898, where it had 53. Sixteen are two subscribers that add one amount to one column, and five two that send it to one external. The generator
does write those steps. It was left as it is, so that the figures of the benchmark stay comparable.
