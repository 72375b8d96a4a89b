# The edits that two lints advised also proved faulty designs

- **Found by** an independent test of the lints, by a model.
- **Symptom.** `late-compensation` advises a tombstone. An update that misses, followed by an insert that ignores its conflict, passed, although the late debit commits in between. So did a tombstone on some paths, behind `on_error` or before a rollback, and a callee that tests it and then calls a provider. `external-read` advises a lock, and any lock passed: beside `late_calls: possible`, under two names, or keyed by the amount. An order's `int` identifier counted as an amount, and a reference in the query made its answer the input's own.
- **Cause.** Each exemption asked whether the remedy can be there, and not whether it holds on every path.
- **Fix.** A tombstone counts only if every finishing path commits it, if a conflict after an earlier look at the row is noticed, and if the callee tests it in the transaction of all its work. A lock counts only if every operation that acts on that external's answers holds it, and consumes `late_calls` and `connection_loss`. An amount is an `int` outside the identity, without a namespace. A query with the identity is shared if the work names another of its identifiers.
- **Rejected.** The finder proposed that `dependent_answers: possible` should override the exemptions. Deleting that fact would then give a proof.
- **Cost.** One of 1,273 wholly proven test models needs `late_calls: excluded`. It had the fault of the callee that calls a provider.
- **Tests.** `tests/bugs/lost_work/tombstone_does_not_stop_late_call`, `tests/bugs/races/lock_around_external_read`, `tests/bugs/races/external_read_exemptions`.
