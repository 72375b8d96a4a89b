# Compensation behind facade

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** This faulty design was proven: a compensation after a timeout that reaches the service of the forward call through another operation.
- **Cause.** `compensations.py` compared only direct callees in one service.
- **Fix.** Both calls are followed through their callees, with the origins of their fields. A facade that first asks a service of the forward call, or tests one of its tables, is exempt.
- **Cost.** No correct model of the tests, the independent tests or the examples gained a hazard, and no operation of the company of seed 4217.
- **Limit**, from the code. The exemption does not check what the facade asks.
- **Test.** `tests/bugs/lost_work/compensation_behind_facade`.
