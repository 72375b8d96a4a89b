# Own conflicts, rejected jobs, lookups and null rows

- Found by an independent test of the checker, by a model, and a model's own probes.
- Symptom: These were proven: an inbox row tested in each iteration; two ledger lines under one key; a poller that publishes or writes for a rejected request; a loss behind a `lookup` of a peer's call; `null` that reaches a sum through a branch. A column that is `null` only for another kind of row gave a false unknown.
- Cause: Each loss also happens in some baseline execution, and the patterns for rejections and `null` were too narrow.
- Fix: A pattern finds two inserts of one row. A conditional second insert of literals counts as a default within one transaction, since generated wide handlers have such inserts. Exempting it in any commit proved an order that is charged and never becomes `paid`, as a later test showed. The pattern for rejections covers all work if the row precedes the decision, and that for `null` keeps the literals of each insert. A comparison of serial runs covers the lookup.
- Cost: The verdict is unknown, not disproven.
- Test: `insert_conflicts_with_own_insert`, `rejected_input_is_shipped`, `peer_order_hides_loss` and `stuck_on_null_column` in `tests/bugs/lost_work`.
