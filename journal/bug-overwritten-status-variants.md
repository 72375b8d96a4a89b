# Overwritten status variants

**Found by** an independent test of verdicts, by a model. Its designs are model-labelled.

**Symptom.** An older failure marks a paid order as cancelled, or a request overwrites the status that its webhook stored. Every obligation was proven.

**Cause.** `overtaken_messages.py` saw only updates with a literal in a subscriber, and accepted any `where` or tested read as a guard.

**Test.** `tests/bugs/races/overwritten_status_variants`.

**Fix.** Upserts, fields and direct callees count, and a guard exempts a pair of statuses only if it can keep one from overwriting the other. For a callee the hazard is on the subscriber, whose delivery facts settle it.

**Open.** `pending_overwrites_webhook_bug.yaml`: nothing in the model relates the provider to the topic of its webhook. No fix has been attempted.
