# Reordered copy variants

**Found by** an independent test of verdicts, by a model. Its designs are model-labelled.

**Symptom.** A read model keeps an older value after two messages are reordered. Every obligation was proven.

**Cause.** `published_copies.py` compared only a direct subscriber with its publisher, and any test of a column exempted it.

**Test.** `tests/bugs/races/reordered_copy_variants`.

**Fix.** The analysis follows direct callees and relays, whose delivery must be ordered too. A guard that only tests for inequality is no exemption. Literals on two topics, and a version that a relay counts, are hazards. The hazard is on the subscriber that gets the unordered messages, so two models expect it there instead of at the writer.
- **Two relays.** An independent review, by a model, found that only the first relay between two topics was examined. Each path now has its own visited topics: `second_relay_is_unordered_bug`.
