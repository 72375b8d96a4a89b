# A durable callee was resumed only once

- **Found by** a review, by a model, and confirmed with a workflow that waits for two signals.
- **Symptom.** Its correct `final_state` was disproven: the one resumption ended at the second wait, and that settled the callee.
- **Fix.** Once faults have stopped, such a callee is retried like any input, until it has failed twice without a return in between. One that then still waits is
  no finding by itself, as before, since its signal may come from a root that the list lacks.
- **A failed attempt.** Resuming it without counting its failures proved a callee whose signal never comes, since no state was final any more.
- **Tests.** `resumed_twice_*` in `tests/intent/flows/regressions`, whose labels are model-labelled. The kernel is compared with the interpreter on the repair.
