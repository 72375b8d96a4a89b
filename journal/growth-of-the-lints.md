# The growth of the lints

## Problem

In an independently written company with busy topics, the lints took 86 CPU-seconds in a cold plan and 11 in a mean edit. A second such company was worse: a cold plan took 293, of which the lints and the value flow
took 278. Eight of its operations ended with `is_analyzed`, its first edit took 98 s, and 40 edits had not ended after 14 minutes.

Figures are CPU-seconds of one planner without forks, on a busy machine, from single runs. *Independent* is that second company, *tangled* our seed 1, and *flows* our seed 9401.

## How the causes were found

A profile of our own companies showed almost none of them. Three other probes did:

| Probe | What it found |
|---|---|
| Each test model with its services copied 6 and 18 times, on shared topics | cubic `double-route`, `resend` and `sibling-payment` |
| Four unrelated publishers and subscribers added to each topic of 2,700 test models | the 25 lints that read the steps of all of them |
| Models that grow along one dimension (`tests/support/growing_models.py`) | cubic `late-transition`, `remote-read` and `crossed-decisions`; quadratic `early-call` and `pending-status` |

The independent company added one lesson. `derive` puts a literal of its own into each sender's messages, so every cache that was keyed by the literals of a message had one entry for each sender, or for each path.

## Changes

Each gain is that of the lint itself. "At 60" is a model of one shape with 60 operations on each side.

| Lint | Was | Is | Gain |
|---|---|---|---|
| `remote-mark` | all routes upstream, for each pair of inserts into an inbox | the forks upstream of a flow, shared and named by ordinals | tangled: a mean edit 3.9 to under 0.1, and the whole cold plan 168 to 141 |
| `message-cycle` | a search of all topics for each forwarder, with a state for each literal | one search of a component for each message, reduced to what conditions read | 40 forwarders: 1.0 to under 0.25; an edit of a literal repeats no query |
| `stale-projection` | an invocation of each subscriber for each publisher | two services for each form of store | an edit of a subscriber repeats no publisher |
| `sibling-payment`, and the shared failures of `double-route` | each subscriber traced each sibling | records of each subscriber's work, traced again only for the pair that is next | independent: 43 to 6, with the forms' reuse. Shared failures at 60: 21.6 to 0.4 |
| `double-route` | all subscribers that call a common provider | only those with equal literals in the key | at 60: 1.3 to under 0.03. Most work of a query 29,000 to 5,700, by reading a topic at once |
| `double-route` | the works and the path of a step again for each pair | once for each traced step; paths are compared before arguments | the independent company at a quarter of its size, an edit of a callee: 25.6 to 19.5 |
| `double-route` | each subscriber on a common target | first only those that send further (`comparable_sends.py`); two different messages rule out all others | that edit: 19.5 to 16.9. Seed 7: 14.1 to 11.3, and 28% fewer reads. None in seed 1, tangled or flows |
| `resend`, senders of a swept row | all subscribers for each sender, and the successors for each path through relays | one decision for each shape of input, and a derived relation for each sender that is left | a fifth of the independent company, with sweepers added: 127 to 2.1, without a limit on work |
| `resend`, to the same topic | all subscribers twice | those without a permanent key | at 60: 0.8 to under 0.03 |
| `remote-read` and the others with contenders | each caller of a writer | two of each class of accesses | at 60: 0.24 to under 0.03 |
| `late-transition` | the conflicts of all peers, for each send | a summary of each peer's conflicts | 60 operations on one table: 3.0 to 0.2 |
| `shared-amount` | a walk for each set of literals | only literals that a condition downstream reads | a fifth of the independent queries: 29,000 derived entries to 1,700; 2.6 to about 0.3 |
| `early-call`, `late-copy`, `lagging-read`, `provider-reply`, `late-input`, the reactions to a row | the steps of all callers, senders or subscribers | a summary first | independent: `lagging-read` 2.9 to under 0.6 |
| Value flow | flows without a source; each publisher's service for each flow | neither | independent: 174,000 derived entries to 48,000; 23 to 16 |
| Value flow | the routes of each field of each send | only those of the key, if a literal isolates the send | independent: 45,000 edges to 9,500; 16 to 3.7 |

In all, with [the changes to the forms](cost-of-the-forms.md) of the same time:

| | Cold, before; after | Mean edit | Slowest of the edits | Most work of a query |
|---|---|---|---|---|
| Independent | 293; 78 | over 20; 1.5, median 0.24 | 98 or more; 21 | the limit; 5,800 |
| Tangled | 168; 108 | 5.7; 1.2 | 21; 4.2 | 27,000; 2,400 |

The insurer, an independent company that came after these changes, has no operation at a limit. Its cold plan takes 113, a mean edit 0.7, and the slowest of 40 edits 4.5. No lint takes more than 6 of the cold plan.

Eight forks took 272 for its lints, as each derived the same summaries. A cold plan now shares out the payment records in forks of their own, before the queries: 211. The summaries of `shared-amount` and of
`resend` are still derived in each fork, for about 50.

## The hazards stay

The hazards of each query were compared with those of 261a73dd on 3,971 test models, on about 450 copied models, and on the declared form of the companies. They are equal, but where the old query ended at its limit, and
for [a cycle that the old search missed](bug-cycle-behind-second-path.md). `tests/plan/test_lint_reductions.py` compares each reduction with the trace that it replaces.

- **That test found one difference.** A subscriber with a permanent inbox was skipped, although its provider key expired and a sibling shared that key. The old hazard is a false alarm, but the skip now needs all keys to be permanent.
  It still ignores such a key behind a publish that the inbox guards.
- **A wide message keeps the old trace,** so that its hazard stays. A finer trace could often show that no work repeats. That would remove false alarms, and is a change of verdicts.
- **The split form lost that hazard in one case,** also in 261a73dd. It drops the hazards on a send that the copies of a handler share, and the hazard of a wide message names that send's topic.
  So a resend between two copies went unreported if the message was wide. It now stays (`is_untraced_resend`). No further operation fails in the four companies.
- **A derived relation hid looked-up keys.** A query runs a second time on the resolved services only if it has read such a step itself. `derive_trace` passes that on to its readers.

## What failed

| Option | Result |
|---|---|
| A derived relation for each sender of a swept row, alone | No limit any more, but 38 s cold and 25 s in an edit: the paths through relays remained. The shapes removed them |
| Trace the second route lazily, and the first for each target ([patch](growth-of-the-lints-lazy-pairs.patch)) | 3.7 s against 3.0 for `double-route`, no fewer reads in the company with flows, and other operations in three reasons |
| The same, in the exact order of the old trace | flows: 5.9 s against 4.2, and 53,837 reads against 9,306 |
| Skip the pairs of two copies of one handler | Other hazards, and no gain, as the copies do branch on their selector |
| One shared trace from a stand-in publisher, for all pairs of messages with values of one shape | Equal hazards, but 17.5 s against 17.9 and 12.3 against 11.9. Why it pruned so little was not found |
| `comparable_sends.py` in `resend` | It never applied in the independent company |
| Join the guards of a cycle field by field | Not built: it can add hazards. A disjunction that merges terms with one different field is exact |

## What stands in the way

- A trace is bounded by the 1,000 deliveries of a wide message, and not by a summary. `double-route` and the records of a forwarder still trace each subscriber on which they can find a repeat. An edit of a subscriber
  far downstream repeats up to 100 such queries: 3 of 60 independent edits took 12 to 21 s, which the forks share.
- Each form of the model, and each copy of a handler in the split form, repeats those traces. With a selector of four values (independent seed 7), a cold plan took 221 and a mean edit 6.9, before the last two changes to `double-route`.
- A query reads a subscriber's whole operation. So an unused column or field of a subscriber of a busy topic repeats the same traces, 13 s in the independent company. A summary of each subscriber's work, in terms of its input, would stop that.
- `dropped-retry`, `fallback`, `repeated-transition`, `loop-send` and `ignored-decline` still visit each subscriber of a topic, for the operations that have their pattern. None took 0.1 s of a mean edit.
- The closures over channels (`map_field_sources`, `_close_channel`, the upstream flows) are one search for each start. In the tangled company they are 0.4 s of a mean edit. One closure for each component needs derived relations that can read each other.
- The depth of calls, the operations on one table and the sends of one handler are quadratic, as each is compared with the others: 0.7 to 0.9 s at 60. Eighteen copies of a sweeper and its peers on one table still take over 10 s in `resend`.
