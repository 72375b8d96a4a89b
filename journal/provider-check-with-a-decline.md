# A provider's check before a call that can decline

- **Found by.** An independent test of the verdicts, by a model. The designs are model-labelled.
- **Symptom.** Two requests both heard that an invoice was unpaid, and both charged. It was proven free of races.
- **Cause.** `external_reads.py` took any second outcome for a repetition of the test.
- **Fix.** That holds only for a call that overwrites or sends an `int` field. Such a call under the key of the question is exempt, so that the advice settles the unknown.
- **A regression.** That exemption at first held for every `by_key` call. An independent test of the fix, by a model, paid one invoice at two providers. It now needs several outcomes, and one target and key for all first calls on that answer in the service: `two_providers_*` and `two_decisions_bug`.
- **Open.** A charge of an amount from the request has the steps of `tests/cases/plan/external_check_then_refusable_act.yaml`, which is correct. `provider_check_with_amount_bug.yaml` is an expected failure.
- **Test.** `tests/bugs/races/stale_read_through_provider/provider_check_*`.
