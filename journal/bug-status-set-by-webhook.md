# Only a webhook set the status that checkout tested

- **Found by** an independent test of the fix for deferred writes, by a model.
- **Symptom.** Checkout tests `status == new` and charges under its request identifier, and the provider's webhook sets `paid`. Two checkouts both charge, and all was proven.
- **Cause.** A chain ends at an external, and the model does not say which messages answer a call.
- **Fix.** `plan/hazards/provider_replies.py` takes a subscriber of a topic without publishers for the reply, if the call sends the row's key, and the subscriber adds one of its values or ends the tested state for good.
- **Options.** New syntax for "answers" would be exact, but a model without it would stay proven. A listed assumption fixes nothing.
- **Cost.** A test of `blocked` has the same steps if an outside message blocks and nothing unblocks. That design is unknown, and needs `accept`. No operation of the generated company (seed 1) is affected.
- **Test.** `tests/bugs/races/status_set_by_webhook`.
