# An unconfirmed finding did not replay

- **Found by** the long mode of `test_unfiltered_models.py`, with seed 13000493 on 5990add.
- **Symptom.** The replay of an unchanged report failed: its `stale` action was "not enabled".
- **Cause.** A doubt turns a must finding into a may finding, and keeps its trace. Without `routing`, may has no limit on a member's attempts, so it
  does not offer the `stale` action that must needs for the same overlap.
- **Fix.** A may finding with such an action also replays under must, whose executions all are may executions.
- **Test.** `tests/bugs/false_alarms/false_alarm_callee_in_own_service/stale_attempt_replays.yaml`.
