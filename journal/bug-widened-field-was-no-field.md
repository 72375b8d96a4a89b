# The parts of a widened field could equal nothing else

- **Found by** an independent test of `derive`, by a model.
- **Symptom.** Two services overwrite one key at a provider, one of them from a polled row. One unrelated read of that table under a `derive` key made the model wholly proven.
- **Cause.** `derive` widens each value of the key into parts such as `flag~1`. A field whose name is no identifier was taken to equal only itself.
- **Fix.** Such a part is a field (`Origin.is_field`). A derived read of each table had proven 2 of 839 faulty test models, and proves none of the two now.
- **Left open.** `unrecorded-work` compares the keys of two tables, and misses a race if only one is widened behind a mapping row. Resolving the further parts to a literal did not help.
- **Test.** `tests/constructs/test_shared_derived_keys.py`.
