# A price that a charge and its refund each read

- **Found by.** An independent test of the verdicts, by a model. The designs are model-labelled.
- **Symptom.** A refund paid back the current price, which had changed since the charge. It was proven free of races.
- **Cause.** Each read is current, and only a publisher and its subscriber were compared.
- **Fix.** `plan/hazards/reversed_amounts.py` compares the increments and calls of any two operations of a service, and gives unknown.
- **Cost.** A purchase and a sale at the current price have the same steps. One of the reads needs `bookkeeping`.
- **Test.** `tests/bugs/races/price_read_by_two_operations`.
