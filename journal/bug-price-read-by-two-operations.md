# Price read by two operations

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** This faulty design was proven: a charge and its refund that each read a price, which can change between them.
- **Cause.** Each attempt is serializable, and nothing in the model says that the refund must equal the charge. A purchase and a sale at the current price have the same steps.
- **Open.** No fix was tried.
- **Test.** `tests/bugs/races/price_read_by_two_operations`.
