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
