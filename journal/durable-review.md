# Which proofs does a history justify?

All labels are model-labelled.

## The problem

With `durable: true` on every operation, 62 obligations of 57 faulty models were proven. An [earlier pass](constructs-hide-patterns.md) had judged them by their
names and read six. Each was now read against an engine that repeats an activity until its result is recorded, and lets one run on after its timeout.

## Results

| Obligations | Judgement | Cause |
|---|---|---|
| 56 | right | The fault needs a retry that reads, asks or generates anew. |
| 1 | right by definition | An inbox insert is repeated, and the request is rejected without work. A rejection owes nothing. |
| 2 | wrong | A key from a mapping table has two definitions, live and replayed. The last one won, so it resolved to the key of the history. Keys are now resolved without the history. |
| 1 | wrong | Two results are compared through such names. The analysis followed only a `let` with one definition, and now follows all. |
| 2 | wrong | A callee's write commits, its worker crashes, and the repeat misses. Every attempt replays `not_found`, so `result_replay` holds, and the caller skips its work. |

The earlier pass had seen one of the last two, and excused it because a result that is stored by hand had the same verdict. That was a second wrong proof.

Reading the facts, and varying those models, found what no rewrite could:

| Wrong proof | Change |
|---|---|
| `delivery: at_most_once` proved idempotency, but the engine repeats activities, as a Kafka abort repeats its handler. | It counts as `best_effort`. |
| A workflow passes on the status of a callee that does not replay it. | It needs the `result_replay` of that callee. |
| Most of the 56 need the history to outlive the workflow. By default, Temporal starts a closed workflow ID again. | Proofs list `kept-history`, and the manual names the setting. This is an assumption, and no check. |

## Options for the recorded miss

| Option | Result |
|---|---|
| Let the attempt that loses the record return its own result | Not built: it disproves a `result_replay` that holds in the engine. |
| Check `result_replay` without the history | Not built: a workflow that returns what it has read would never be proven. |
| Extend `fault-answer`, at the caller | Not built: it follows statuses, and misses a returned value. |
| **A hazard of the callee's `result_replay`** | It covers both, and blocks only callers that need the result. |

Handlers without `durable` had the same wrong proof in three forms: a stored match, a literal in each branch, and the stored status of a callee. Counting each write
that only a miss reaches lost two proofs of 114 models, whose second write takes over an expired claim; a write to the same table is now exempt.

That hazard knew only the match of a write, and a test from the user documents got four proofs past it: a read before the write in one activity, a lookup before the call,
`on_duplicate` and a `bookkeeping` callee. It now has a definition: no answer that can differ because its own activity has run before may decide the result,
by data or by a condition. Variants then showed a token that the activity generates, and a read that a later write stores by hand; both are covered. A stored lookup or `on_duplicate` is not.

A fifth looked alike, and had nothing to do with `durable`. A caller did its work if a returned *value* equalled its token, and the repeat returned another. The totals of recoverability
record the status of an applied call, but no value, so a run without faults could have had that answer too. Adding values to the totals would change three engines. Instead, work
that a callee's value decides now needs that callee's `result_replay`, as work that its status decides does.
