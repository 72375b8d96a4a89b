# Lints on a company that forwards its identifiers

## Problem

With [the value flow](value-flow.md), the tangled company still did not plan: one query ran for over 56 s. Four lints followed each operation's input through the busy topics. That is quadratic at best, and each such query
reads most of the model, so nearly every edit repeats it. Thresholds had kept one of them small by dropping routes, which proved faulty models. Without those, planning took over 450 CPU-seconds.

Figures are CPU-seconds for seed 1, on a busy machine.

## A limit on work

Each look-up in a view counts, and so does each hazard. A query or a derived relation that exceeds 100,000 gives its operation a blocker with the cause `limit`.

- Counting `get_data_flow` made the count depend on a memo (179 against 180), so it does not count. A test compares cold and warm counts.
- A derived relation has a budget of its own. Charging it to its first reader would depend on the order of runs.
- The limit alone is no answer: with 300,000, queries of up to 3.5 s each had not finished after 200 s. A unit costs 10 to 200 microseconds, so the limit bounds a query only loosely.

## What was changed

| Lint | Was | Is | Gain |
|---|---|---|---|
| Sources of a published copy | every simple path | reachability over shared summaries of topics | from no end to under 1 s |
| Chains that return to a writer | a stage for each operation on any path | up to 40 operations, and otherwise only the writer, with the fields from a summary | with the row above, races take 20 s, as on the ordinary company |
| Routes from a send to a reader | all routes to the reader, filtered afterwards | shared upstream flows, extended by one service | 22 → 5 s |
| Work behind a send | an attempt for each delivery | the same, unless a summary predicts over 1,000 deliveries, or 200 in a cycle; then the hazard | over 450 → 168 s; with the rule for cycles 62 s |
| Siblings that pay; local routes; early calls | each sibling, each send, each caller | grouped by label; only if the send can return; the first caller | ordinary company: 8 → 3 s, unchanged, 5 → 0.4 s |

## Options for the long traversals

| Option | Result |
|---|---|
| Share the whole traversal by topic | Estimated at 90 times 1 to 7 s, again after each edit of a forwarder |
| Follow only the shortest paths, or the first operations | A harmless path would hide a harmful one, so a threshold would give a proof |
| Count attempts, and stop at a limit | Each query pays the limit, and reads enough to be repeated by most edits |
| Decide from summaries, before the traversal, and assume the worst | chosen |

A summarized chain keeps the tests at both ends, and assumes only that the operations between test nothing and do any work. With its threshold at 0, no test model lost a hazard, and 8 gained one. At 40, the ordinary company never needs it: its longest path has 31.

The fan-out is blunter, and is in effect a second limit, although it is reported as a finding that can be accepted. With its threshold at 0, no test model lost an affected property, and 247 gained one. The tangled company has
730 hazards on repeated work, against 193 in the ordinary one, and most of the difference is this rule. Four ordinary companies predict at most 987 forwarded deliveries, and two tangled ones 1,800 to 2,300, or about 300 in a small cycle. The guess that those
300 would be cheap was wrong: a cycle permutes fields into thousands of variants, which took 100 s. The thresholds were chosen on these six seeds.

These lints guess at intent, and declarations are to replace them, so they were bounded and not merged into the value flow.

## End to end

On an idle machine of 32 cores, with new seeds, and one run each:

| Commit | Tangled: empty cache; report | Its pull requests |
|---|---|---|
| `f003e42b`, which still had the thresholds | 140 s; 591 MB | 36 had not all ended after 170 s |
| `38ba1b4a`, with lints in forks and shared sets of blockers | 105 s; 180 MB | about 9 CPU-seconds each in the planners. Of about 190, 18 had not ended 250 s after the last one started; the reason was not found |
| `8285fc41` | 110 s | only profiled: the report 56% (totals 22, obligations 12, the roles of hazards 11, blockers 8), the rollout 20%, planning 19% |

The guess that planning was the whole problem was wrong: it is now a fifth. One traversal was missed at first, that of the senders of a writer, and cost 2.2 s of a mean edit until it was made the last test.
