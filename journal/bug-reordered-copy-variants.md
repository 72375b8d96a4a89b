# Reordered copy variants

**Found by** an independent test of verdicts, by a model. Its designs are model-labelled.

**Symptom.** A read model keeps an older value after two messages are reordered. Every obligation was proven.

**Cause.** `published_copies.py` compared only a direct subscriber with its publisher, and any test of a column exempted it.

**Test.** `tests/bugs/races/reordered_copy_variants`.

**Fix.** None has been attempted. The faulty models are strict expected failures.
