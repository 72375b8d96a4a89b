# A pending status overwrites its reply

- **Found by.** An independent test of the verdicts, by a model. The designs are model-labelled.
- **Symptom.** A request called a provider and then stored `running` over the `done` of a fast webhook. It was proven free of races.
- **Cause.** Two blind writes do not race, and no step links a webhook to a call.
- **Fix.** `plan/hazards/pending_statuses.py` gives unknown, also for a callback by request, a publish to a worker, a gateway, a write in a callee and a guard that is too weak.
- **Options.** Counting every literal after a send flagged 24 generated handlers that set attributes. A column that a request edits, and a write that a field chooses, are now exempt.
- **Test.** `tests/bugs/races/overwritten_status_variants/pending_*`.
