# The search gave fields of two namespaces one value

- **Found by** an independent test of the core, by a model.
- **Symptom.** Idempotency on a table that orders and returns share, and two nested locks on a customer and a merchant, were disproven by executions in
  which one value stood in both namespaces.
- **Cause.** Only lints, cuts and the relation of provider keys read a namespace. The scenarios had no such constraint.
- **Fix.** Must separates all fields of different namespaces. May separates those that no sender in the model can mix: each chain of senders forwards fields
  of that namespace, or starts with a `fresh()` of its own (`relations/kept_namespaces.py`). A violation that needs any other pair is unknown, and names the remedy.

| Option | Result |
|---|---|
| Separate them in both semantics | Rejected. A sender can put an order's id into a field for returns, and the proof would rest on an assumption that the model contradicts |
| Separate them in must alone | Sound, but the three correct designs stay unknown |
| A premise that every sender keeps the namespace | Rejected: proofs that do not need it would depend on it too |
| Tell the slice which fields are kept | **Chosen.** A slice with one namespace has no such member, so its key does not depend on any sender |

- **Wrong guess.** That may and must differ only in their rows. The kernel shared its value spaces between them if the tables were equal, so its first must
  counterexample did not replay.
- **Test.** `tests/bugs/false_alarms/namespaces_in_search`.
