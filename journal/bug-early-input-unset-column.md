# An early input used a column that was still unset

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** A subscriber that overtook its predecessor charged a total of 0, shipped to a `null` address, summed too few lines, or dropped a refund because nothing was captured yet. All were proven recoverable with `early_inputs: possible`.
- **Cause.** An input was early only if it skipped work, and a column that it writes itself enabled no write.
- **Fix.** The solver compares both serial orders of the two inputs, with values. The difference counts only if the column is unset: no row, `null`, or a literal from `initial` or an insert.
- **Options.** Counting every changed value would flag each read of a current price. Counting every counter would flag `early_ordinary_guards`, whose credits start at any balance. A first version also flagged a handler that displaces its own list of recent events, so a step that both inputs execute is no longer awaited.
- **Cost.** The verdict is unknown, not disproven. In 7,704 obligations of the tests, the example and three companies at scale 0.1, one other obligation changed, a reservation that is dropped before the first arrival. Together with the pairs of `bug-join-ships-twice.md`, the comparisons of those companies went from 48 to 70 CPU seconds (one run each, busy machine).
- **Further variants.** A model's own probes found four more: any work of the peer on the same target counted as a correction (two models), a flag that selects an amount counted as a reported status, and a value from a query of another service was not examined.
- **Test.** `tests/bugs/scenarios/early_input_with_other_values`, and `refund_bug.yaml` in `early_input_variants`.
