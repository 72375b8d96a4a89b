# A claim that is confirmed by its status

- **Found by.** An independent test of the verdicts, by a model. The designs are model-labelled.
- **Symptom.** Two drivers read back that a ride was assigned, and both were paid. Every obligation was proven.
- **Cause.** `ignored_misses.py` took any read of the row for a test of the claim, and followed only increments into callees.
- **Fix.** A later read of a literal that each rival stores is no test, and a callee's claim with an owner counts.
- **Test.** `tests/bugs/races/claim_without_owner_test`.
