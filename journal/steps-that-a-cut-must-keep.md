# Steps that a cut must keep although they change nothing observed

## Problem

The cut assumed that removing a step only adds executions. Small models, compared with the uncut slice, showed where that is false. Random models had shown none of it.

| Removed | Lost execution | Decision |
|---|---|---|
| A statement with a `fresh()` key, or an empty lock, that takes the snapshot | a stale read after a call, which breaks an invariant | Kept if the transaction also has a call, a direct publish or a lock. Otherwise the next statement can take the same snapshot |
| Locks without a kept step, and operations that only take locks | a deadlock before the owed work | A `final_state` is unknown if any operation of the service waits under a lock without `lock_wait: bounded`. Drawing those operations in would give the same unknown |
| A lock that is taken twice, or that another step takes as `unlimited` | a wait without end | Kept |
| A message of another kind that fails in a callee or on `null` | an ordered subscriber is blocked | Kept for a topic with a declared order. For other topics it would draw in all users of a platform service |

A cycle of messages was also taken to end at an insert without a unique key, and at a write that a `fail` rolls back after a direct send.

## A flow with a row for each repeat

`sent <= 1` by `command_id` holds although a payout is resent under a new command, and it settled the resend. For the lints that trace both runs, the keys of the two counts
must now resolve to the same values. `ignored-row` demands parts of the row's key. `shared-amount` traces no values, so it only refuses a key with the identity of the posting.
`fallback` and the lints of owed work trust the key, which docs/proven.md lists.

## Without a difference

520 random platform services with literals and a shared quantity: of 183 proofs of the cut, the uncut slice repeated 112, was unknown for 71, and had a finding for none.
The solver with three symmetric inputs against the same search without symmetry: 35 lists, 13 of them proofs.
