# The cost of the rollout check and of the gate

## Problem

In an independently written tangled company, the rollout check took 4.8 s of a mean edit and 80 s of an edit of the busiest topic, whose comparison had not ended after 115 CPU-seconds.

Figures are CPU-seconds of one planner or one renderer, with cached results of real checks, on a busy machine. *Busy* is a model of 300 services that all publish to one topic and block each other,
with two fan-outs of 200. *Tangled* is the generated company, seed 11, whose report has 246 MB.

## What the steps show

| Cause | Change | Gain |
|---|---|---|
| Each receiver of an edited operation walked all operations downstream of it | One bit mask for each strongly connected component of channels, from links that are memoized for each service | Busy, one edited step: 0.59 to under 0.03 |
| A new field of a topic edits each publisher. Each got two decision diagrams, an alignment and two maps of conditions | An operation whose sends only gain values has the same conditions, keys and writes, and skips those | Tangled, 126 publishers: 6.8 to under 0.3 |
| To learn whether a write needs its row, each variable of its condition was assigned each value, which builds new diagrams | One traversal that creates no node, for the row's variable only | A wide handler: 1.5 to 0.25. Three of 43 edits of the company with flows had reached the limit of the diagrams, and so failed the gate wrongly |
| Four comparisons of each changed operation with each other one: misread values, moved steps, moved columns, sources of calls | Indexes by cell, target and column. The cheap test of a source comes first | Calls at 4 times the size: 5.7 to 12 times before, under 4.4 now |

The first of these rows follows an independent prototype, which kept a set of names for each component. Masks also serve `collect_downstream`, whose sets have thousands of names.

A differential test of the second row found [a false weakening](bug-unreachable-copy-creates-rows.md).

## The comparison

Obligations share long lists of blockers. `BlockerFilter` drops those that no edit can affect, but an edit of a topic touches every service, so it kept all.

| Option | Result |
|---|---|
| Drop more blockers in the filter | Not built. The blockers that remain also name the causes of a change, so the output would differ |
| Compare each pair of lists once | Not enough: the tangled company has about a thousand distinct lists of a thousand blockers |
| **Compare the blockers of each goal once, and join each pair of lists once** | Kept. Other goals enter an issue's comparison only by two flags. A random test compares it with whole lists |

Besides, the uses of a declaration's fields were collected from all operations for each declaration, and each look-up of an operation decoded its obligations again.

The comparison of a topic edit of the busy model took 5.6 to 10 s, and now takes 1.4 to 2.2 s under a profiler.
The old and the new code gave the same output for the busy model, 43 edits of the tangled company and 19 of an independent one.

## The size of the report

The report of an independently written company with wide handlers had 602 MB, and the comparison decoded much of it for each edit.

| Cause | Change |
|---|---|
| `assuming_steps` had 366 MB of digests, of which a tenth were distinct | Each distinct digest once, with `assuming_step_counts` |
| Each step of a wide handler repeated the definitions of the steps before it: 118 of the remaining 151 MB of a fifth of that company | `earlier_definitions` refers to them |
| The comparison decoded the steps, blockers and root causes of every obligation that it read | They are decoded on demand |
| The renderer collected garbage in the middle of a comparison, for about a fifth of its time | It collects after its reply |

| | Before | After |
|---|---|---|
| Report of the tangled company | 246 MB | 143 MB |
| Report of a fifth of the independent company | 151 MB | 46 MB |
| Comparison of its 19 edits: sum, median | 33.4, 1.9 | 2.1, 0.07 |
| Comparison of 43 tangled edits: sum, median, maximum | 12.0, 0.14, 3.8 | 7.7, 0.11, 1.7 |

Both members are additions. An older client ignores them, so its own comparison of two new reports sees fewer weakenings of wide handlers.

## A rollout that needs the base

It evaluated the base again, and its attribution repeated its work for each obligation of a blocker and decoded the steps of findings.
A planner now keeps the report of a finished base, and the model of both releases is rendered without steps. Three removals of a forwarded field in the tangled company went from 4.1, 3.6 and 1.7 to 1.4, 1.3 and 0.56.

## Left

- Planning dominates. An edit of the busiest tangled topic takes 30 to plan, 4.3 to report, 1.9 to evaluate and 0.2 to compare.
- A rollout with an issue plans the model of both releases, which costs about as much as the edit.
- The sets of blockers are rebuilt for the whole company, which takes 0.07 to 0.1 of each tangled edit.
- From an empty cache, services are ordered by their longest operation, so sagas do not start first.
- After the deadline of a first run, the evaluation and the report take 4.3 in the planner and 7 in its forks for the company with flows, and 3.8 and 15 for the independent one. These two used drawn results, of which 1,077 and 320 never came.
  A provisional report during the wait could shorten that, and was not built: it would hold up the results of checks for seconds.
