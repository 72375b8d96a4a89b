# Handlers that a row splits

- **Found by.** An independent test of the verdicts, by a model. The designs are model-labelled.
- **Symptom.** Two subscribers each read the payment method, and a change in between charged twice or never. Every obligation was proven.
- **Cause.** Each handler alone has a serial explanation.
- **Fix.** `plan/hazards/split_handlers.py` compares the values for which the subscribers of one topic do irreversible work.
- **Test.** `tests/bugs/races/handlers_split_by_row`.
