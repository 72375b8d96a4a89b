# An older message overwrote a newer status

- **Found by** an independent test of the verdicts, by a model, among designs written from the user documents.
- **Symptom.** The failure of a first payment attempt arrived after the success of the second, and marked the order as unpaid. All three default requirements were proven.
- **Cause.** Blind writes do not race, and the baseline runs both orders.
- **Fix.** `plan/hazards/overtaken_messages.py` makes `race_freedom` unknown, unless facts order the messages.
- **Cost.** No other model of the tests or of the independent tests changed, and no operation of the company of seed 4217.
- **Test.** `tests/bugs/lost_work/older_message_sets_status`.

## Other designs of that test

- **A void that overtakes its booking at a provider** is unknown since 8cf02997 if the ignored outcome is named like `not_found` (`plan/hazards/early_calls.py`). With any other name it stays proven (`tests/bugs/lost_work/early_call_at_provider`), since nothing in the model relates the two calls. A wider guard on two subscribers that call one external under keys with equal fields, and ignore any failed outcome, was considered and not built: an order confirmation and a shipping notice that can each bounce have exactly these steps.
- **A status in the identity of a message**, so that the second hold of an order passes for a duplicate, needs no retry, redelivery, reordering, crash or overlap. Its recoverability is out of scope, and the proof lists the assumption `merged-sends`. The subscriber's `race_freedom` is unknown.
