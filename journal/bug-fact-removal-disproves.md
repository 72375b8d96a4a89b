# Deleting a fact disproved a proof

- **Found by** an independent test of the scenarios, by a model.
- **Symptom.** A handler was proven with `handoff: exclusive`, and disproven without it by three sequential inputs.
- **Cause.** The bug was a reset by the operation itself. Only the setup input found it, which is added after a violation from later rows, and the fact excluded that violation.
- **Fix.** The sequences that reset a guard depend on no fact, and now include this one, so both models are disproven.
- **In flows.** A later attempt to break the rule succeeded at once. With `delivery: at_most_once` one call was unreached, which gave `low_bounds` before the lists that
  the other counts need were searched. Without the fact, such a list disproved the flow. Those lists are now searched within low limits whatever prevents the proof
  (`step_excluded_by_fact_bug.yaml`). The 72 searched flows of three companies take 30.9 CPU-seconds in place of 23.8, in one run each; only those with `low_bounds` grew, to at most 3 s.
- **Left.** Whether setup inputs are added still depends on the facts, and no argument covers the doubts about a trace. Deleting each of 4,403 facts from the 1,033 test models
  with an unknown obligation disproved none, but for an internal fact that no model can delete.
- **Test.** `tests/bugs/scenarios/fact_removal_disproves`.
