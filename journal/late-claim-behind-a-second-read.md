# A late claim behind a second read

- **Found by.** An independent test of variants of earlier finds, by a model. The designs are model-labelled.
- **Symptom.** Two inputs passed one test and both paid. The second then read the row again and skipped its write, and `race_freedom` was proven.
- **Cause.** The search reports a late claim only when the second input reaches a write.
- **Fix.** `late_closures.py` makes work unknown that precedes such a read, unless a lock, a claim, a shared key or a compensation covers it.
- **Test.** `tests/bugs/races/late_claim_by_read`.
