# The interpreter measured progress against expired rows

- **Found by.** The long differential mode, with seed 6001774.
- **Symptom.** The interpreter had 1,951 states and the kernel 1,873.
- **Cause.** Its copy of the counter rows, from the end of faults, included rows that had expired.
- **Fix.** The copy holds the committed rows.
- **Test.** `tests/differential/test_kernel.py::test_counter_in_an_expiring_table_has_equal_states`.
