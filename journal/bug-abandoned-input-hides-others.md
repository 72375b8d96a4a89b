# Abandoned input hides others

- Found by an independent test of the checker, by a model.
- Symptom: After one input was abandoned, another skipped a `required` step.
- Cause: Abandonment was one flag for the execution.
- Fix: The interpreter, the kernel and the solver record it for each input, and test `required` for the others. Totals are still not compared after an abandonment.
- Cost: One more entry in an input's history.
- Test: `tests/bugs/lost_work/abandoned_input_hides_others`.
