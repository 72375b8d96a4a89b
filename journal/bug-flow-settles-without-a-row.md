# A flow settled a hazard that it could never see

- **Found by** the list of limits in [an earlier entry](steps-that-a-cut-must-keep.md), and confirmed with new models, by a model.
- **Symptom.** A wallet payment and its fallback to a card count under keys with different literals. The flow holds, and settled `fallback`. A confirmation that misses a lapsed hold is the only step that counts, under `row.confirmed == 1`. That holds too, and settled `late-input`.
- **Cause.** `fallback` did not compare the keys of the counts. For owed work, the test that a condition fails with one count less included the row of zeros, which no `final_state` sees.
- **Fix.** `fallback` traces both counts from its input, and needs one key. A condition covers owed work only if each changed row still has a count.
- **Cost.** No test model.
- **Tests.** `tests/bugs/lost_work/flow_key_settles_hazard`.
