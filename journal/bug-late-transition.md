# A call before the change of its status

- **Found by.** Independent tests of the verdicts, by models.
- **Symptom.** A charge after an expiry, and a shipment after a cancellation, were proven free of races.
- **Cause.** A late claim needs work of the rival on the same target, or before its own write.
- **Fix.** `plan/hazards/late_transitions.py`. Two neighbors stay proven, as a serial order has the same result: a test and a call without any later write, and a charge without a test before an update that misses. `required` on that update finds the second.
- **Test.** `tests/bugs/races/late_transition`.
