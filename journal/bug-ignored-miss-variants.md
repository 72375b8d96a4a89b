# Ignored miss variants

**Found by** an independent test of verdicts, by a model. Its designs are model-labelled.

**Symptom.** Two orders ship the last unit, or redeem one voucher. Every obligation was proven.

**Cause.** `ignored_misses.py` took any test of the row for a test of the write, skipped pollers and deletes, counted no insert as work, and did not follow a callee's outcome to its caller.

**Test.** `tests/bugs/races/ignored_miss_variants`.

**Fix.** None has been attempted. The faulty models are strict expected failures.
