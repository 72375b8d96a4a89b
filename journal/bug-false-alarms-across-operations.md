# False alarms across operations

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** Correct designs were disproven by executions in which a callee wrote nothing, did work although it only reads, answered `pending` for ever, or returned a status that its request excludes, or in which a job arrived before its only publish.
- **Cause:** A slice treats a callee as a `by_key` external, and lets any message arrive.
- **Fix:** `plan/doubt_sources.py` finds what the steps of other operations contradict, and `plan/doubts.py` turns a must finding that needs it into a may finding. Removing these executions from the must semantics was the other option. It would keep a real finding with the same key disproven, but needs the callee's tables and statuses in each slice and layer.
- **Cost:** A real fault whose first counterexample meets a doubt is unknown, not disproven.
- **Test:** `tests/bugs/false_alarms/false_alarm_callee_in_own_service`, `false_alarm_callee_replays`, `false_alarm_job_before_publish`.
