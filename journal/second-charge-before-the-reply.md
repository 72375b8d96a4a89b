# A second charge before the reply

- **Found by.** An independent test of the verdicts, by a model. The designs are model-labelled.
- **Symptom.** An order was charged again before its webhook: by another operation, through a gateway or behind a topic. Each spend below a threshold requested a top-up. Every obligation was proven.
- **Cause.** `provider_replies.py` saw only a direct call of one operation. `deferred_writes.py` took any increment of the tested cell for a claim.
- **Fix.** The call is followed to callees and subscribers, and compared with equal calls of other operations. An increment further past the threshold is no claim, and a later insert that ignores its conflict is no test.
- **Test.** `tests/bugs/races/charge_before_webhook_variants` and `tests/bugs/races/unclaimed_trigger_variants`.
