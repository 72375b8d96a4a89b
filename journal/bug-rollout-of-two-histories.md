# The rollout check crashed on a workflow whose history changes its key

**Found** by a profile of the planner on an independently written company. An edit gave a participant of a `durable` workflow a derived key, which widened the workflow's identity.

**Cause.** Each release then has a history table of its own, and the merged branch of an activity tests one or the other. The plain form removed both reads, but knew that branch only as `not exists(history)`.
It kept the replay, which used a removed binding, and the analysis of sent values raised `KeyError`. The run ended without a report.

**Fix.** A generated branch is that of an activity if each row that it tests is a removed one.

**Test.** `tests/rollout/test_workflow_histories.py`.
