# Two services decide on copies

**Found by** an independent test of verdicts, by a model. Its designs are model-labelled.

**Symptom.** A balance is spent twice, or a shipped order is refunded. Every obligation was proven.

**Cause.** `crossed_decisions.py` required that both messages lead to calls or increments, and took a replicated decrement for a compensation.

**Test.** `tests/bugs/races/two_services_decide_on_copies`.

**Fix.** Work on one side suffices, and tested decrements with untested replicas are a hazard of their own.

**Failed option.** Accepting work on either side without more made `crossed_decisions/one_service_decides_fix.yaml` unknown. A side whose work is all behind the other's subscriber therefore exempts the pair.
