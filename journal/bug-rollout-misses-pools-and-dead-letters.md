# Bug: the rollout missed a merged pool, a switched topic of dead letters, and literals against a report

- **Found by** an independent test of the gate.
- **How it showed.** Each of these edits exited 0. Lowering `bounds.items` crashed the gate with a `KeyError`.
- **Cause.** Each deleted pool counted as renamed. The consumer of dead letters is inlined, so its topic was in neither lowered model. Against a JSON report, only the shapes of steps were compared. The base's unrolled loop read an element that the merged input lacked.
- **Fix.** A pool is renamed only if its successor is new and has all its operations. The compiled service keeps the topics of its inlined consumers, outside the model's hash. Against a report, any other digest of the steps, routing or pool is a weakening. The base's loops are cut to the edit's length before the merge.
- **Cost.** Against a JSON report, a renamed binding is a weakening too.
- **Tests.** `pool_merge_passes_rollout`, `dead_letter_topic_switch_passes_rollout` and `lower_item_bound_crashes_gate` in tests/bugs/gate, and `test_literal_or_pool_that_differs_from_a_base_report_is_a_weakening`.
