# Bug: an approval covered other tiers, later receivers and unfinished checks

- **Found by** two independent tests of the policies.
- **How it showed.** The approver of a lower tier alone admitted a repeated message that charged twice in a service of a stricter one, with an `accept` that was too long there. An approved duplicate email also admitted a charging subscriber that was published before the merge.
  The approval of one finding passed a check that its deadline had ended. A service entered a stricter tier with its opt-out, and `require: [invariants]` had no effect. While the head was empty, `submit` ignored the policy.
- **Cause.** The tiers and the identity of a change came from its own service and findings. A counterexample replaced the record that its check was unfinished. Opt-outs of the base were tolerated under any tier, and `invariants` counted as a default requirement. The view applied a policy only with a base.
- **Fix.** A change has the operations that its targets reach. Their tiers must approve it and limit its `accept`, and they are part of its identity, with its new blockers. An approved change whose check ended early becomes incomplete. The other three follow the rule that they had missed.
- **Options.** All receivers of the operation, whatever the target, would ask the strictest tier for nearly every `accept` of a connected company.
- **Cost.** A new receiver between an approval and the merge needs a second approval. So does an approval that an earlier release recorded for a change with receivers or blockers.
- **Tests.** tests/report/test_policy_tiers.py, and `test_policy_covers_the_first_publication`.
