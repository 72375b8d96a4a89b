# Subscriber rejects

- Found by an independent test of the checker, by a model.
- Symptom: A subscriber that rejected a message after a lost race was proven recoverable.
- Cause: The baseline could reject any input at once.
- Fix: It does so only for a request, in the interpreter, the kernel, the solver and the rules.
- Cost: A subscriber must `fail` where only a fault or an overlap makes it reject.
- Test: `tests/bugs/lost_work/subscriber_rejects`.
