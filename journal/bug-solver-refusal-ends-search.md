# A refusal of the solver ended the search

- **Found by.** The long differential mode, with seed 6000229.
- **Symptom.** Declaring the facts that a possible finding named gave an unknown by a limit, and no counterexample.
- **Cause.** The solver refuses a slice on whose row versions databases differ. In the searches with lower limits, no kernel followed it.
- **Fix.** Such a slice goes to the kernel alone. That check is now disproven in 51 s, and was unknown in 4 s. The seed's whole test, which failed after 94 s, did not end in 400 s on a loaded machine.
- **Test.** `tests/semantics/test_guard_resets.py::test_kernel_searches_the_reset_of_a_wide_slice_that_the_solver_refuses`.
