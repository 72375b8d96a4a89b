# Bug: a rollout checked no flow and no `once_per`, and an old opt-out disabled it

- **Found by** a review of the documented limits of the gate. Two new edits confirmed it.
- **How it showed.** A subscriber with `delivery: at_most_once` gave its provider key a prefix. No input is retried, so its rollout was proven, and the gate exited 0.
  But one event of an order meets the old release and one the new, and the order is charged twice although `once_per: order_id` holds for each release. Two services that share a voucher's key did the same to a flow.
  And after one approved `rollout: false`, every later edit of that operation was unchecked, without a word.
- **Cause.** The model of both releases dropped the `counts` of each merged operation, because they name steps by index. It still searched each `once_per`, and the attribution then discarded those results.
- **Fix.** `rollout/counts.py` carries the counts over by the origins of the merged steps. `rollout/intent_issues.py` blames an edited operation for each finding or unfinished search of an obligation that both releases prove under one declaration. The finding replays.
  Only the edit that adds `rollout: false` is unchecked. A later failure is a weakening, so a team that always drains needs a review for it, and not a new design.
- **Options.** A weakening for each edit of a counted operation needs no search, but blocks every repair in a saga. Ignoring a leftover opt-out would leave no way to deploy a second such edit.
- **Also fixed.** The approval of a trusted declaration, such as a `unique` field, needed the tiers of the services that name it, and not of those that its inputs reach.
- **Left.** A flow whose declaration changes is judged by the gate's rules for flows. A count that reads a field which the edit removes is left out.
- **Tests.** `once_per_key_changes_without_retries` and `flow_key_changes_in_two_services` in `tests/rollout/edits`, `test_leftover_opt_out_excuses_a_later_edit_only_after_a_review`, and `test_trusted_field_needs_the_tier_of_all_that_its_input_reaches`.
