# Bug: a copy kept a trusted member that its owner had removed

- **Found by** a review of the gate's documented limits.
- **How it showed.** The linker takes the union of all copies. If a copy stayed in the head, as one that adds a field does, the owner's removal of a `namespace`, `unique_results`, `once_per: step` or an `accept` changed nothing.
  The pull request passed with "No change", and the proofs kept trusting what the owner had withdrawn.
- **Fix.** `iter_kept_marks` refuses that removal, and names the copy. The owner is that of the policy. Without one, nothing records it, so a publisher of the topic and each declarer of an external count; a subscriber can always go first.
- **Options.** Erasing the member from the other copies would change another team's files without its pull request, whose proofs may then fail.
- **Cost.** Two publishers that both hold a copy need `publish:PROJECT/*`, or one of them deletes its copy.
- **Also fixed.** Only the pending files of a component could call an external with a named `once_per`, and an edit of another caller passed. It is now a weakening, like the other dependencies on pending files.
  And an independent test of the gate found that `submit --base` with a directory without a model skipped the comparison, and with it the policy. Under a policy, such a base now counts as invalid.
- **Tests.** `tests/service/test_foreign_members.py`, `test_pending_call_of_an_external_with_an_entity_key_concerns_its_callers`, and `test_base_without_a_model_does_not_lift_the_policy`.
