# Resend with key prefixes

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** This faulty design was proven: a timed resend whose provider key has another prefix than that of the first call.
- **Cause.** Except after a timeout, `can_be_same_work` took two keys that each have a literal of their own for different work, even with equal `values`.
- **Fix.** Literals in the keys no longer tell two calls apart if their `values` are equal and not all literals. A second literal such as `refund` still does.
- **Cost.** No correct model of the tests, the independent tests or the examples gained a hazard, and no operation of the company of seed 4217.
- **Limit**, from the code. Two calls without `values`, or with different ones, still count as different work under different prefixes.
- **Test.** `tests/bugs/dependencies/resend_with_key_prefixes`.
