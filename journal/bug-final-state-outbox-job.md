# Final state and a job through the outbox

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** `final_state` was disproven for a row that a subscriber of the same service always finishes.
- **Cause:** A subscriber was a continuation only if its message could precede the commit.
- **Fix:** It is also one if both operations write a table that has a `final_state`.
- **Cost:** The operation's other checks then hold that subscriber too.
- **Test:** `tests/bugs/false_alarms/final_state_outbox_job`.
