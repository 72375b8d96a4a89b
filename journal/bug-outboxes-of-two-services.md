# `publish_order: preserved` was trusted across the outboxes of two services

- **Found by** an independent test of flows, by a model.
- **Symptom.** A payment overtook the creation of its order, which waited in another service's outbox. The flow was proven.
- **Cause.** Only two sources within one service counted as a contradiction, since doubting all had made services with separate keys unprovable.
- **Fix.** Two services contradict the fact if either has an outbox and their ordering keys can name one entity. A literal, `fresh()` or a `namespace` separates them.
- **Tests.** `outboxes_of_two_services_*` in `tests/intent/flows/regressions`, whose labels are model-labelled.
