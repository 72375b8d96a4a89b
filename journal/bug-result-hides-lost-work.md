# Result hides lost work

- Found by an independent test of the checker, by a model.
- Symptom: Work that depends on a call's result was lost, and recoverability was proven.
- Cause: The baseline chose the result anew, and with a new string it had no work.
- Fix: A variant of the slice takes the inspected members from fields. The agreement of baseline executions, which a prototype has for the interpreter, was not built: it needs new arguments for the reductions of both engines.
- Cost: One more check of each slice to which the variant applies. The verdict is unknown, not disproven. Three models with a lost update on a callee's result became unknown too.
- Test: `tests/bugs/lost_work/result_hides_lost_work`.
