# Forwarded field crashes the run

- **Found by:** an independent test under load, by a model.
- **Symptom:** A chain of three operations, whose last tests a field that the middle one only forwards, ended the whole run with `KeyError`.
- **Cause:** The reduced slice drops that field, so the middle segment's trace lacks it, and `constrain_sender` read it there.
- **Fix:** It takes the value from the segment's constraints. An error in joining two segments, or in the hazards of one operation, now gives unknown only where that result is needed. An error elsewhere in planning still ends the run.
- **Test:** `tests/bugs/dependencies/forwarded_field_crashes_run`, `test_an_error_in_one_analysis_costs_only_the_verdicts_that_need_it`.
