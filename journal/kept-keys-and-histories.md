# When may a proof assume that keys, rows and histories are kept?

All labels are model-labelled.

## The problem

An omitted `retention` means for ever, and proofs list that as `kept-keys`, `kept-rows` and `kept-history`. Two ordinary faulty designs were proven under them. An operator sends a payout again
after a month, when the provider has forgotten its key. A caller repeats its request after the workflow has closed; by default Temporal starts it again, and it charges under a new key.

## Options

Costs are of about 1,250 wholly proven test models.

| Option | Cost | Result |
|---|---|---|
| Ask wherever a proof lists the assumption | `kept-keys` is in 567 and `kept-rows` in 739 of 1,013 | Not built |
| Ask beside `retry_window: unlimited` | Few models have that fact | Not built. An omitted fact admits that value too, so deleting it would give a proof |
| Ask wherever the proof fails with a long `retention` and shorter windows | 212 of 1,223 lost a proof. 89 of them only because the rewrite gave sender and receiver equal windows | Not built: 10% at least. Most are the textbook design, a key by order for two requests |
| Ask for a new fact, `key_expiry: excluded`, where a sender in the model can repeat an identity, as `late-copy` does for a key with `retention` | 28 | [Built](kept-keys-late-copy.patch), and removed. Nearly every operation has a keyed call, so the lint's work on a busy cycle grew 3.8 times where the test admits 3.6. It is coarse too: the retailer lost 37 proofs in sagas that send to their own topic, and the cookbook's derived identifier lost its proof |
| Ask where `resend` finds a request that repeats the work of a row | 2 | Built in that patch, and removed. `resend` leaves two calls with one key to the search, so it missed the plain resend that was written to test it |
| **Ask where a second run of a workflow can do other work** | 11 | The lint `workflow-restart` asks for `restarts: excluded`. It exempts only work that follows from the input and from results that providers store |

`restarts` is a runtime fact, since `durable` says nothing of the engine's reuse policy. So the model's hash keeps its form, no slice changes, and each proof lists it under `consumes`. A flow over such a workflow needs it too.

## `kept-rows` needs no question

Only a `delete` or a `retention` removes a row, and each slice has every writer of its tables. So no step can break this assumption unseen. A clean-up job that the model omits is a missing writer, which no analysis of the model can find.

## Cost

11 of 1,252 wholly proven test models (0.9%) need `restarts`, and each is proven with it. So do the retailer's 12 workflows, which is 12 of its 7,187 proofs. The company at `--scale 0.25 --flows` (seed 5301) has no workflow, and keeps its 2,033.

## What stays open

`kept-keys` is unchanged. The faulty and the correct design are the same text, and differ only in a `retention` that the user has omitted. The third option is the only one that covers them all. It needs a second check of each
slice with a keyed call, a declaration for "never", and an edit in at least a tenth of the correct models.

## Tests

`tests/bugs/dependencies/key_or_history_is_not_kept`.
