# A webhook that waits for its row was disproven

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** A request stores a row under the `id` that its provider returns, and the webhook fails until that row exists. It was `never-completes`, by a webhook whose `charge_id` no call had returned.
- **Cause.** A scenario is skipped if its input returns in no baseline, but the baseline could choose the result that equals the field.
- **Fix.** After such a finding, the slice is checked with the results of peers as fields. If that disproves nothing and no other finding exists, its verdict stands. This applies only where every attempt of the peer gets the same result, so the variant has every real execution. The reported model omits the `delivery` of the request, and is now unknown by that fact, as is its twin with a key from a field.
- **Test.** `tests/bugs/false_alarms/webhook_waits_for_result`.
