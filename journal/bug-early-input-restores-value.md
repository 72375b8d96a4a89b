# A release overtook its hold

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** An early release, unfreeze or unassignment was acknowledged and lost, and proven with `early_inputs: possible`.
- **Cause.** An input was early only if it moved a status to a third value.
- **Fix.** The comparison for unset columns also covers a column that holds its `initial` literal, and a write that leaves it unchanged no longer handles being early.
- **Options.** Counting the literals of upserts as first values made two generated handlers unknown, whose last write is meant to win. A column without a first value stays exempt, as in `early_ordinary_guards`: that is a matter of `ordering`.
- **Cost.** The verdict is unknown.
- **Test.** `tests/bugs/scenarios/early_input_restores_value`.
