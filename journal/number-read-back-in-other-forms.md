# A number that is read back in other forms

- **Found by.** An independent test of variants of earlier finds, by a model. The designs are model-labelled.
- **Symptom.** Two inputs got one ticket number, position or running balance, and `race_freedom` was proven.
- **Cause.** The search knew only an increment of `row` with a read by key. It missed a value computed from a locked read, a count or a sum after an insert, and a callee whose only table is `bookkeeping`, which has no obligation.
- **Fix.** `separated_draws.py` makes these unknown, in the operation and in each caller whose work has the number.
- **Test.** `tests/bugs/races/number_read_back_variants`.
