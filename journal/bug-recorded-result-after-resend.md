# A result that a resend or an error had caused was proven behind a second table

- **Found by** a list of the known limits, and confirmed with new models, by a model.
- **Symptom.** A callee's resend gets `exists`, or its handler of an error finds the row that has just committed. It stores that in one table, and copies it to its results. Every attempt replays "repeated", the caller skips its shipment, and all was proven.
- **Cause.** The [comparison in the solver](recorded-repeats.md) had one crash and no other fault. The lint follows the data through one table.
- **Fix.** A second comparison has two attempts with every fault, and then one without. A saga may rightly record `cancelled` after a timeout, so that run counts only if it has done all the work of the run without faults, and has undone no more.
- **Wrong guess.** A resend chose an outcome of its own, so a call that is declined without faults could succeed with them, and a generated handler lost its proof. No labelled model showed that. All sends of one step now share their choices.
- **Cost.** None of 1,223 wholly proven test models, and no proof of two generated companies. The query runs only for the few operations that had the first one.
- **Left.** The lint stays, since it also holds for three faulty attempts. That is beyond the default bounds.
- **Tests.** `error_finds_own_row_*` and `resend_through_second_table_*` in `tests/bugs/dependencies/repeat_decides_result`.
