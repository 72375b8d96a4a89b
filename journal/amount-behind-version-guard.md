# An amount in a change event was lost behind a version guard

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** A late scan sent no change event, so its toll was never charged, and recoverability was proven.
- **Cause.** A message with the version or a stored field was taken for the newest state, whatever its receivers did.
- **Fix.** `guarded_amounts.py` follows each guarded `int` field to an increment, or, unless the entity stores it, to an external or a row of its own.
- **Option not taken.** A publish under `ordering` stays exempt, as in the other cases of a guard. Without that, six more operations of the generated company get a hazard.
- **Test.** `toll_in_change_event_bug` and `toll_row_behind_snapshot_bug` in `tests/bugs/lost_work/high_water_mark_drops_work`. The earlier code proves the new faulty models.
