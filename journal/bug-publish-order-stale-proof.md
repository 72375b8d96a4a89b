# Publish order stale proof

- **Found by.** An independent test of the service, by a model.
- **Symptom.** A cached proof survived `publish_order: none` on a topic without a publisher.
- **Cause.** The absent fact is assumed to be `preserved` there, so declaring it adds executions.
- **Fix.** Commit 9a07a2d already had `overrides_assumption`. The new test edits every fact to every
  value, for each kind of source and in both directions, and compares a warm cache with an empty
  one. With `RETRYCHECK_MODEL_COUNT=200`, 144 models agreed.
- **Cost.** None.
- **Test.** `tests/pipeline/test_carried_results.py`
