# Two services decide on copies

**Found by** an independent test of verdicts, by a model. Its designs are model-labelled.

**Symptom.** A balance is spent twice, or a shipped order is refunded. Every obligation was proven.

**Cause.** `crossed_decisions.py` required that both messages lead to calls or increments, and took a replicated decrement for a compensation.

**Test.** `tests/bugs/races/two_services_decide_on_copies`.

**Fix.** None has been attempted. The faulty models are strict expected failures.
