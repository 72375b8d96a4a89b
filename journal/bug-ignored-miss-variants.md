# Ignored miss variants

**Found by** an independent test of verdicts, by a model. Its designs are model-labelled.

**Symptom.** Two orders ship the last unit, or redeem one voucher. Every obligation was proven.

**Cause.** `ignored_misses.py` took any test of the row for a test of the write, skipped pollers and deletes, counted no insert as work, and did not follow a callee's outcome to its caller.

**Test.** `tests/bugs/races/ignored_miss_variants`.

**Fix.** `exists()` no longer counts as a test of a `where`. Decrements in pollers are claims, an insert beside a decrement is work unless it deduplicates, and a miss that a callee only returns counts if the caller uses no result. An untested delete counts beside an incrementing `update` in its transaction.

**Open.** Counting incrementing upserts too gave 22 operations of the generated company a hazard: they release a hold and add to a total. So `miss_of_delete_beside_upsert_bug.yaml` is an expected failure.
- **A regression.** An independent review, by a model, found that this fix proved a miss beside an incrementing upsert again. Such an upsert counts whatever its key is: `miss_beside_incrementing_upsert_bug`.
