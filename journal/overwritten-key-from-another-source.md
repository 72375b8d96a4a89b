# An overwritten key from another source

- **Found by.** An independent test of variants of earlier finds, by a model. The designs are model-labelled.
- **Symptom.** A repeat restored a value that another service had replaced at an `overwrite` external, and `idempotency` was proven.
- **Cause.** A column, a field with another name and the field of an adapter each counted as an unrelated source of the key.
- **Fix.** Such keys count as shared if the calls send a value of one name, and the keys share a literal or a name along their routes. Keys that share neither are still assumed to differ.
- **Test.** `tests/bugs/dependencies/overwrite_key_sources`.
