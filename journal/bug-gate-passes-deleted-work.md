# Bug: the gate passed deleted work and lost protections

- **Found by** a design review that mutated proven models.
- **How it showed.** A transfer lost its credit, a debit its test of the balance, a counter its row lock. Each edit stayed proven and exited 0. So did a second payment at a new external with `once_per: step`, a call with an effect at a new `read_only` one, and a new subscriber with `recoverability: atomic`.
- **Cause.** The gate passed unless a rule on two summaries matched. New declarations were compared with nothing, and not with their defaults.
- **Fix.** [The models are compared](comparing-work.md). Both kinds of new external are weakenings, and so is a level below the default on a new operation.
- **Cost.** These edits need a review. An unused new external with `once_per: step` does too, or a second pull request could add its call unseen.
- **Tests.** tests/rollout/test_work.py; `work_or_protection_removed`, `new_trusted_external` and `new_operation_lowers_recoverability` in tests/bugs/gate.
