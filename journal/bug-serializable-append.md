# Serializable append

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** Check, then insert, under `serializable` on a `unique: false` table was unknown, with an
  execution in which both transactions commit.
- **Cause.** The first commit removed the superseded append from the other transaction's writes, so
  the conflict seemed to have one direction.
- **Fix.** The interpreter and the kernel mark the superseded write, and the solver counts it too.
  `tests/databases` and 200 new seeds of the solver's family `isolation` pass.
- **Test.** `tests/bugs/false_alarms/serializable_append`
