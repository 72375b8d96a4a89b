# Deleting a fact disproved a proof

- **Found by** an independent test of the scenarios, by a model.
- **Symptom.** A handler was proven with `handoff: exclusive`, and disproven without it by three sequential inputs.
- **Cause.** The bug was a reset by the operation itself. Only the setup input found it, which is added after a violation from later rows, and the fact excluded that violation.
- **Fix.** The sequences that reset a guard depend on no fact, and now include this one, so both models are disproven.
- **Left.** Whether setup inputs are added still depends on the facts.
- **Test.** `tests/bugs/scenarios/fact_removal_disproves`.
