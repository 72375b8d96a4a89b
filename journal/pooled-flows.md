# Flows are searched with pools first

docs/reductions.md has the argument, and [pools.md](pools.md) the design for one operation. Times are CPU-seconds of one check on a busy machine.

## Problem

The exact search of a flow keeps each message, request and attempt of a saga in its state, with the faults spent so far. A duplicate at stage 2 can be in
flight during every later stage, so the states grow with the stages to the power of the faults. A chain of seven calls had no verdict after 41 s.

## Design

The pooled search has no budgets, so a message that was sent once can arrive at any time. The state needs only the set of sent messages, and that set
grows along the saga. The cores are then the stages of the data, and the cost is about the cores times the attempts that can rest in them.

| Flow | Before | After |
|---|---|---|
| Chain of 7 calls | no verdict in 41 s | 0.2 s |
| Chain of 12 calls | limit after 460 s | 1.2 s |
| 30 subscribers in a row | limit after 124 s | 1.9 s |
| Sagas of 7 stages, with requests or with pollers | no verdict in 6 s | at most 1.3 s |
| The 22 searched flows of an independently written company | at least 8 without a verdict in 6 s or at a limit | 8.2 s together, 3.4 s at most, no limit |
| The 26 searched flows of a second such company, first run after the last change | not measured | 12 s together, 3.1 s at most, 24 proven and 2 disproven |

Three smaller changes came with it:

- A message that its subscriber can only ignore is dropped when it is sent, in the kernel and in the interpreter (`ignored_messages.py`).
- The exact search runs with no fault, then one, and so on. Most counterexamples need one fault, and breadth-first order paid for two.
- If the abstraction of a slice has no violation and a send that nothing reaches, the exact slice has the same answer, `low_bounds`, and is not searched.
  That was 12 of the company's 22 flows: their participants never refuse, so no compensation can be sent.

## What failed

| Attempt | Result |
|---|---|
| Trust the steps that the pooled search reaches | Unsound. A step that needs more faults than the bounds have would hide `low_bounds` for a count. |
| Confirm every reached step by uniform random walks | They spend their faults early and miss late stages. Now only counted steps are confirmed, by walks that defer their faults. |
| Eight commits of a growing value for each input, whatever the value | A guarded sum of symbolic amounts had a leaf for each pair of multiples, and did not end in 5 minutes. A symbolic sum now gets one commit: 1.3 s. |
| No limit on a pooled leaf | A flow with `before` and four roots has leaves of 1.3 million pooled expansions that then fail, beside exact ones of 47,000. It lost its proof to the limit on states. |
| A limit of 150,000 expansions alone | The proof is back, but its search takes 17 s in place of 4.5 s, since each part of a cube tries again. With `LeafMode.avoids_pools` it takes 5.8 s. |

The largest pooled leaf of the company that proved something had 37,000 expansions, and one of a saga of eight participants 122,000. So the limit is
a tenth of that on states, which is a million for a search that a proof needs.

In such sagas, with a counter for each hold and release, the searches for witnesses of `needed_lists.py` then took most of the time: seven of them reached
their limit in the same states. Now the first one answers for all with its candidates. That took a choreography from 22 s to 8 s, and pollers from 21 s to 13 s.

An independent review of 4,700 models found no wrong proof. It found that 5 of 2,421 flows went from `low_bounds` to proven, since only a pooled search
reaches one of their sends. That search has covered the send, but not with the further roots that a real execution might need.

## What remains

- A slice with a `retention` has only the exact search.
- A chain of 48 calls ends at the limit of 62 inputs in a scenario.
- A violation behind 30 subscribers is found only by the exact search with two roots, whose positions multiply.
