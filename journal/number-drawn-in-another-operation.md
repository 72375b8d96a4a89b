# A number that is drawn in another operation

- **Found by.** An independent test of the verdicts, by a model. The designs are model-labelled.
- **Symptom.** Two invoices got one number, and the tenth order got two rewards. Every obligation was proven.
- **Cause.** The search judges only the attempt's own read of a counter, and the hazard for a callee's read needed a write that depends on it.
- **Fix.** `plan/hazards/consumed_values.py` relates the advance of a cell to each read of it by a callee, a subscriber or a poller of that input. Counting every `==` on a callee's outcome made two correct stock checks unknown, so only a test for a number counts.
- **Test.** `tests/bugs/races/number_drawn_elsewhere` and `tests/bugs/races/threshold_read_by_subscriber`.
