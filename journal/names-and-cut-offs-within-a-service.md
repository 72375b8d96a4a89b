# Names and cut-offs in the checks of one service

Labels are model-labelled.

## Problem

Five word lists decided verdicts in `lints/losses` and `slices/merged_sends.py`: identifiers of messages (`event_id`), their numbers
(`attempt`, `version`), money (`amount`), caches, and access tokens. A design review renamed the faulty models of `tests/bugs`: with every
name ending in `event_id`, 33 of 933 became proven. Two inbox keys were also compared by the names of their fields.

## Options

| Option | Result |
|---|---|
| Delete each list, and treat every field as one that can name an entity | 7 correct models of 2,391 lost their proof, and no correct model of several services did. The generated company and its wide handlers lost some too: a status guards an increment, and a second request differs only in `request_id`. |
| Settle those with the `key` of `idempotency` | It works for small handlers. Judged from their steps, it cannot for one that also calls under its request's identifier, since that call is then duplicate work of the class. |
| Take `unique` for "identifier of a message" | Rejected: `refund_id: unique` behind an inbox keyed by the order would be proven. It only separates two channels' inbox keys, if both have it, as documented before. |
| Infer it from the uses of the field, or from a status that tells the caller | Rejected: a partial refund behind `is_refunded` has the same steps. |
| A reserved namespace, `messages` (chosen) | It reuses the type, the weakening and the assumption of `namespace`. An increment behind a `bookkeeping` row without data stays unknown even with it, since top-ups behind an inbox keyed by the card would be declared that way too. |

A cache is now marked by `reconciles` on its query, and a token by `bookkeeping`. Each of the seven models got one declaration.

## Cut-offs

| Cut-off | Tried with | Before | Now |
|---|---|---|---|
| 8 combinations of the members of a result | two of four members `null` | proven | all combinations up to 63, and unknown beyond |
| 64 valuations of a row | an error bypasses a block of eight columns | proven | an omitted column counts as one that prevents the work |
| 64 forms of a sum | a counter in the later half of 256 forms | unknown, by the search from later rows | the dropped forms are widened to their columns |
| depth 2 of enabling inputs | a reset behind 3 and 6 approvals | unknown, by the search from later rows | unchanged |

The wrong guess was that the last two give proofs. The other users of the valuations already err toward unknown.

## The cut-offs that remained

| Cut-off | Why it could prove | Now |
|---|---|---|
| The probe for an input that always fails forgot its bindings at a step that is reached in over 8 ways | A forgotten binding went either way, so a `fail` on it could be avoided | Exact. A backward pass finds the registers and tables that can decide the result, and a position keeps only those. Beyond 4,096 variants it is unknown by `limit` |
| A run on one cell forgot its bindings beyond 64 states | A step that the guard stops then seemed to run before the reset too, so no list of inputs was added | Dead bindings are dropped, which is exact. Beyond 1,024 states a proof by search becomes unknown by `limit` |
| A route of a rollout ended after 6 operations or 2,000 visits | The rest counted as work on another target, which hid a second call of the same external | Such a route is never the same work as another |
| A column that nothing inserts was taken to start with its first literal | The order of the literals decided what an old row holds | Each literal counts |

Giving unknown at the old limit of 8 was rejected without a trial: that limit counted moves and not distinct positions, and every `if` of a wide handler adds one.
The other constants in `checker`, `rules`, `solver`, `symbolic` and `rollout` size a cache, select an engine, a lemma or a readable trace, or end in unknown.
