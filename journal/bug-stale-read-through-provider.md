# Stale read through a provider

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** A handler reads a row, sends it to a `read_only` external, and writes the row from the
  answer. The lost update was proven race free.
- **Cause.** Staleness evaluates expressions again with the current rows, but keeps each call's
  result, and compared only the keys of table statements among the dependencies of the work.
- **Fix.** Case 2 also compares the arguments of a `lookup`, and of a call that is no work, in the
  interpreter, the kernel and the solver (`RaceAnalysis.get_arguments`). The rule already followed
  these dependencies. Calls that are work were left to case 1: a repeat returns the stored result
  whatever its values are. Case 3 still compares only the condition.
- **Test.** `tests/bugs/races/stale_read_through_provider`
