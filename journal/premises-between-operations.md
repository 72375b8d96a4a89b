# Wrong proofs between operations

## The problem

The third soundness review left faulty designs that were proven because no slice holds two services: a
check through one callee and a write through another, a callee's `null`, cycles of calls, a window that a
caller outlasts. A search over several services would have multiplied every check that has a callee. So
each became a premise that the steps decide, and that fails with an unknown and an edit.

The constraint was that no shared case and no obligation of the generated company (seeds 1 to 3) changes.
The cases are in `tests/cases/plan`, with model-labelled verdicts.

## Options, and wrong guesses

| Design | Tried | Result |
|---|---|---|
| Different inputs send one message | Any identity that omits the sender's `idempotency` key | Not built: `event_id` in and `order_id` out is the usual shape. |
| | Only if the step is `required`, as for provider keys | Wrong. `two_inputs_send_one_request` is `required` and correct: "ensure that the customer exists". |
| | An amount in the identity, or a receiver that counts (chosen) | The sender's slice gets one more sent field, which holds the input's identity, and `keeps_identity` decides it. So guarded sends stay proven with no new engine code. The rest is the assumption `merged-sends`. |
| A `read_only` external, then a dependent call | Always unknown | Not built: a fraud check before a charge has the same shape. |
| | Unknown if the call names every field of the question and cannot refuse (chosen) | The model cannot say more, so the rest is the assumption `independent-reads`. |
| A cell that a callee reports | Leave out each cell that decides any of the callee's work | Missed a query that also logs, and one that fails in place of answering. Now only a send, or a write to the cell's table, leaves it out. |
| A null key that another subscriber tests | A premise on every subscriber | Right, but it added a line to nearly every proof. It is now a hazard, which exists only where it fails. |
| An outbox publish outlasts a window | Exempt any transaction that writes | Missed an ignoring insert beside an unconditional publish. The publish must depend on the write. |
| A `sequence` that is counted in another row than the receiver's key | A premise on the counter's key | Not built. It would make 18 of 137 and 16 of 128 `ordering` obligations of two companies unknown, which publish an entity's version to its parent's topic. It stays the assumption `increasing-sequence`. |
| Two requests get one value from a callee | A static premise | Not built: looking up an account and updating it is standard. The engines now treat such a result as they treat a `read_only` one, and find the race. |

A second review of these premises wrote 22 faulty models, of which 13 were still proven and one was
invalid. Twelve are now cases. In the last, a callee writes after its caller's timeout has released the
lock; no fact can describe that, so it is the assumption `no-late-request`.

## What remains

- The analyses ignore conditions, so recursion that ends is unknown.
- The engines treat all values of one result alike. If a slice uses a distinct and a shared one, both count as distinct.
- A stale read that only makes an operation skip work is not found across a call.

## Unknowns in the company

With `--all-facts` and wide handlers, 6 of 1,773 obligations were unknown (seed 5, scale 0.2), and 10 of
3,566 (seed 6, scale 0.4). Each rests on an operation with a seeded bug, and all 59 seeded bugs were disproven.
