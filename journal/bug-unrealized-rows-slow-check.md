# Unrealized rows slow a check

- Found by CI: `numbered_lines_fix` exceeded its 600 s without reductions on a busy machine.
- Cause: The kernel found no rows for a violation's prefix count. That limit marked the check as wide, so each later search went to the solver. The variants for lost work were suspected, but commit 9a07a2d is as slow.
- Fix: That limit no longer marks the check. One run each on a shared machine took 186 s before, and 16 s after.
- Test: `tests/checker/test_cases.py::test_a_narrow_case_holds_without_reductions[kernel/numbered_lines_fix]`.
