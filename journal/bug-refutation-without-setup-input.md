# A violation was refuted without a setup input

- **Found by.** A review of the code, by a model, which suspected that `is_wide` makes a proof depend on facts. To test that, 706 faulty models were checked as if each were wide, and two were proven.
- **Symptom.** A disproven double charge, and a race, were proven with `--bounds retries=2`, or in a handler with 16 conditions.
- **Cause.** Only a narrow check at the default bounds always got a setup input. The others trusted the estimate, which counted no input for a `null` in a table with `initial: any`, or for a row that an operation outside the slice writes. The search that then refuted the violation had neither row.
- **Fix.** Only a search with at least three inputs refutes, and with foreign tables only one with setup inputs, which opens them. The estimate counts the write of a `null`. `is_wide` now decides only between a further search and unknown.
- **Test.** `tests/bugs/scenarios/refutation_without_setup_input`.
