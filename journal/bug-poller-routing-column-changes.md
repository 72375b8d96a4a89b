# A poller kept its member when its routing column changed

- **Found by** an independent test of the checker, by a model.
- **Symptom.** Two workers charged one moved job, and idempotency was proven.
- **Cause.** The routing key was evaluated once for each input, although each attempt reads the row anew.
- **Fix.** May ignores a poller's `routing` by a column outside its identity that an update assigns, whose row can be deleted and inserted, or whose table has a writer outside the slice. The unknown names the column.
- **Cost.** A column that changes only after the row has stopped matching is ignored too.
- **Test.** `tests/bugs/runtime/poller_routing_column_changes`.
