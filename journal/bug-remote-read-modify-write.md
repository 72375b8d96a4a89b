# A read-modify-write at a provider or a callee

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** A document was fetched, stored under the input's identity, and sent back with one more entry. Two inputs lose an entry, and it was proven.
- **Cause.** An answer was not followed through a row, and a sent value counted only for an `overwrite` external.
- **Fix.** `collect_sources` follows a value that is stored and read back. A sent value counts for every external if the question has a `key`. Without that condition, each price that is asked for an article and then charged would be unknown.
- **Test.** `remote_read_modify_write_bug.yaml` and `stored_answer_of_callee_bug.yaml` in `tests/bugs/races`.
- **Open.** `provider_check_with_decline_bug` has the steps of the correct `external_check_then_refusable_act`. They differ only in what a decline means, which no model states. Telling them apart needs new syntax.
