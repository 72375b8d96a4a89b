# Compensation behind facade

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** This faulty design was proven: a compensation after a timeout that reaches the service of the forward call through another operation.
- **Cause.** `compensations.py` compared only direct callees in one service.
- **Open.** No fix was tried.
- **Test.** `tests/bugs/lost_work/compensation_behind_facade`.
