# A resend under another prefix, or to another external, was proven

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** After a timeout, a sweeper paid under `[sweep, id]` what the worker had paid under `[pay, id]`, or paid it through a second bank.
- **Cause.** A literal in each key counted as different work unless both calls had equal `values`, and only calls of one external were compared.
- **Fix.** Only literals in `values`, or a word such as `refund` in the second key or target, tell calls apart. `payments.py` pairs the calls of two externals, and `unanswered_calls.py` does so within one attempt.
- **Option not taken.** The word in the key has to stay, since `sweeper_refunds_fix` differs from the faulty design in nothing else.
- **Test.** `tests/bugs/dependencies/resend_with_key_prefixes`, and `*other_external*` in `resend_variants`. The earlier code proves the new faulty models.
