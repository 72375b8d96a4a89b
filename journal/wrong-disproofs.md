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

## A publisher that never publishes

The doubt about a message before its only publisher needed that publish in the trace. Two independent correct models were disproven without one: the publisher crashed after its write, or
did not run although the invariant needs its write. The doubt now names the tables that the publisher prepares. None of the 57 faulty test models with such a table lost its verdict.

## Refuting doubts with the composed search: not built

The design was a *lemma*: a composed search shows that a status is never returned, or that no input is stuck, and the local check is repeated without it.

| Obstacle | Evidence |
|---|---|
| It settles few designs | Of the 8 repairs in `tests/intent/pairs` that stay unknown for another cause than a missing `once_per` or a limit, it would settle one. Two more also need the `result_replay` of a query, and two start from later rows. |
| Lemmas cannot be searched eagerly | A handler that fails on a row which another input writes has the doubt, whether or not it has a finding. |
| Lazily, a service's verdict would depend on a cut of other services | Verdicts are memoized by service. It needs a guess and a second plan, as for settled hazards, and a derived check that no guess can influence. |
| The bounds differ | The lemma has 2 faults in all, and the local proof that uses it has retries and redeliveries for each input. |

The most common unknown of correct designs is a caller that fails until a query finds a row. It stays unknown even if the query itself fails, as the advice says, so that case needs the lemma.
