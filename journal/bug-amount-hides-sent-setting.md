# An amount or an identifier hid a setting that arrives in either order

- **Found by** a review of the lints, by a model.
- **Symptom.** Two changes of a card's limit reach a keyed provider in either order, and were proven.
- **Cause.** `sent-setting` took each call with an integer for a payment, and each call with the identity for a new entity.
- **Fix.** Neither exempts a value that a publisher in the model stores in the row of the sent entity. An identity in the namespace `messages` exempts nothing.
- **Not built.** Asking about each call with an amount. A payment has exactly those steps, and only `accept` would settle it, so it could no longer be proven. With a publisher outside the model, declare such a provider `overwrite`.
- **Cost.** None of 1,013 wholly proven test models.
- **Test.** `tests/bugs/races/copies_diverge/limit_to_keyed_provider_bug.yaml`.
