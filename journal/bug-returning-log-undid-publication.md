# A returning log replaced a newer head

- **Found by.** An independent test of the operator's procedures, by a model.
- **Symptom.** After `accept-loss`, a project that the store had lost entirely started at version 1 again, and the old version 3 later replaced it.
- **Cause.** Only existing projects skipped versions, and only 1,000 beyond the known records.
- **Fix.** The store keeps the sum of the skipped versions, and a new project starts above it. The gap is 1,000,000, since the number of an absent server's publications is unknown.
- **Cost.** Larger version numbers after an accepted loss.
- **Test.** `tests/service/test_operator_procedures.py`
