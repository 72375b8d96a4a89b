# A call that only a read guards

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** A cancellation looked up a booking just before it was made, and a shipment read its status from a replica after the refund. Both were proven.
- **Cause.** The caller writes nothing, so no write conflicts.
- **Fix.** `plan/hazards/unclaimed_calls.py` gives unknown. Other rivals do not count: a read of the primary and then a call equal a serial order in which the call is first.
- **Test.** `tests/bugs/races/unclaimed_call`.
