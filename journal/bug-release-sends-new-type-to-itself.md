# A new type that an operation sends to itself passed the gate

**Found by** an independent test of workflows. The new release of a task handler enqueued a `scan`, a worker of the old one
acknowledged it without a branch for it, and the gate exited 0.

**Cause.** `rollout/passed_values.py` compared the two releases of a reader only if another operation wrote the value.

**Fix.** It also compares them if the operation receives its own message or request, or polls the row that it writes.

**Test.** `tests/bugs/gate/new_type_sent_to_itself`, whose label is model-labelled.
