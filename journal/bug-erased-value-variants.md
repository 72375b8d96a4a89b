# Erased value variants

- Found by an independent test of the checker, by a model, and a model's own probes.
- Symptom: A retry sent 0 or the new value, and was proven, if the write stored a result or another column, the read was by prefix, a branch chose the value, or a poller, a sweeper, a subscriber or a callee took part. A column that is set once gave a false unknown.
- Cause: A label omits values. The first fix needed one read, one write with the same key, and a direct use.
- Fix: The solver compares the keys and values of one attempt with those of a crash and a retry, also with a sweeper or an erasing peer. A data-flow hazard covers callees.
  - The first selection of candidates followed only bindings, and missed a value that passes through a second read, a saved row or a query. It now takes all varying work after a change to an observed table.
  - A new number from a counter is a difference, but no loss. `bookkeeping` counters keep their value, and runs that add one sum twice are left to idempotency.
  - Demanding `result_replay` of a callee whose result is used was considered. It would fail for each callee that can reject first and accept later.
  - Running a callee inside the caller's runs was not built: only a callee in the same service is in the slice.
- Cost: The verdict is unknown, not disproven.
- Test: `tests/bugs/lost_work/erased_value_variants`.
