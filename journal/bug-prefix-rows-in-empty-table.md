# A read by prefix saw rows in an empty table

- **Found by** an independent test of the core, by a model.
- **Symptom.** A flow that ships only if a payment row exists, a ledger that sums its entries, and a guard `count == 3` were disproven from rows that no
  execution produces. The counterexample said of one table that it is empty and has one more row.
- **Cause.** The rows that no input names ignored `initial`, in both semantics. In a flow they also lack the counts of the steps that inserted them.
- **Fix.** Where `initial` excludes them, their number is treated like a counter (`TableDomain.has_other_rows`).
  - Must has none, except for race freedom, which starts counters at any value too. Up to two setup inputs can confirm a violation of may.
  - May of one service has them all, and no search refutes such a violation, so no proof changes.
  - May of a flow omits them only if one row can do what many can: the reads ask whether a row exists, or compare a sum of unlimited amounts with no
    literal but 0 (`semantics/bounds/prefix_tests.py`). The setup roots insert that row, with its counts.
- **Rejected option.** Omitting them from every flow, and relying on the test for unreached branches. That sees only an `if`, and
  `prefix_count_beyond_roots_bug` puts `count >= 10` into a key.
- **Cost.** A true fault that needs more than four rows of a table with `initial: absent` is now unknown, as it is for a counter. `initial: any` disproves it.
- **Test.** `tests/bugs/false_alarms/prefix_rows_in_empty_table`, and `tests/intent/flows/regressions/prefix_*`.
