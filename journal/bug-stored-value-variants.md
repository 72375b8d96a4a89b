# Values that were written back in other ways

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** Three lost updates and an oversell were proven.
- **Cause.** Any equality passed for a version check, a value was followed for one hop and only from a binding, and work behind a match had to be a local write.
- **Fix.** A compared column is a version only if the writes assign it. The chains of deferred writes follow further hops. `row.<column>` is a source too, and a callee's write counts as work.
- **Test.** `tests/bugs/races/stored_value_variants`.
