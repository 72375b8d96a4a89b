# Wrong disproofs

Labels are model-labelled.

## Problem

A slice admits any message and any status of a callee. Eleven correct models were disproven, by a trace that their other services exclude or
by one that is harmless. And only the first trace of a finding was judged, so deleting a fact could turn unknown into disproven.

## Definitions that were wrong

| Model | Cause | Now |
|---|---|---|
| A row that passes two pollers | For `invariants` no continuation is monitored, so the first gave the second no input | proven |
| A keyed get-or-create | A late claim counted the rival's later call of the same provider | proven |
| A redirect that also reads a setting | Any second read ended a fixed path | proven, if nothing writes that table |

## Doubts

The others give unknown. A summary of each send has its literals, the keys under which it is sent once, and the fields that it forwards.
Subscribers depend on those summaries, and not on the steps of their senders, so most edits of a publisher plan no subscriber again.

| Option | Result |
|---|---|
| Doubt every trace with two messages of a topic that has publishers | Not built: two orders of one account are the usual race. |
| Doubt two messages that agree in a key which every sender sends once (chosen) | With all other new doubts, it first withdrew 2 expected disproofs in 2,475 models. Both were too wide: a row that no send followed, and a peer that paid for itself. |

## Deleting a fact

| Option | Result |
|---|---|
| Judge by the key of a finding alone | Exact, but a subscriber with one doubt would lose all its disproofs. |
| Check every subset of the facts | Exact, and exponential. |
| Prune doubtful executions in each engine | Exact, but needs a monitor for each doubt in three engines. |
| Search again on a restricted slice (chosen) | Exact for statuses, and for messages that are sent once for one field. For peers it searches without them. |

The known case was a statement before or after a call. That doubt now ignores their order. The doubts that remain specific to a trace are
not proven monotone; the differential tests compare them on random models.
