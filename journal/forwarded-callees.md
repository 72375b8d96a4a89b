# A subscriber that only forwards its message hid most lints

## Problem

An independent test, by a model, moved the steps of two faulty subscribers into a request that the subscriber only calls. Both became proven. The same rewrite, `move_steps_into_callee`, wholly proved 76 of the faulty test models whose label rests on an unknown, although the two reported ones had been repaired. A consumer that forwards to an internal API is a common design. About 25 lints ask which topic an operation gets, and a request has none.

## Options

| Option | Result |
|---|---|
| Follow the call in each lint | Done for the two reported models. It left the other 76 |
| Check the callee as a subscriber in the slices | Not built. Its verdicts would need the faults of a call and the facts of two operations |
| Run the lints again on a model in which the callee is that subscriber | Chosen. It leaves 16 |
| Add `forwarded-sibling`, which asks about two handlers of one message that share a row | Chosen. It leaves 7 |

`planner/forwarded_callees.py` writes that model, and the planner treats it like the one with [split types](written-forms.md). A copy of the callee gets the topic and the facts of its caller. Hazards are only added, so the form can cost a proof, and never give one.

## Cost

No labelled correct model lost a proof. On the company of seed 4217, planning from an empty cache took 56 s of CPU in place of 50 s, in two runs each on a loaded machine. The median of 25 edits took 49 ms in place of 35 ms. The second pass covers 90 of the 420 services: those that change, and the senders of a forwarded message.

## Left open

Seven models stayed proven until [a later fix](common-designs.md). Their checks are those of a slice or of the index, which see only the declared model: a subscriber that erases what its publisher reads again, a provider key as a shared mark, a lagging read, and a key that another operation tests for `null`. A subscriber with a table or further work was not written out either.

A `let` around a forwarded field hid the call again, as the rewrite `bind_operands` showed. The call is now taken from the normal form.

The form has a cost: `returning-message` now reports three correct designs behind a forwarding subscriber, as it does their direct forms. They are expected failures.
