# Overwritten status variants

**Found by** an independent test of verdicts, by a model. Its designs are model-labelled.

**Symptom.** An older failure marks a paid order as cancelled, or a request overwrites the status that its webhook stored. Every obligation was proven.

**Cause.** `overtaken_messages.py` saw only updates with a literal in a subscriber, and accepted any `where` or tested read as a guard.

**Test.** `tests/bugs/races/overwritten_status_variants`.

**Fix.** None has been attempted. The faulty models are strict expected failures.
