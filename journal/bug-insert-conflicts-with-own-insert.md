# Insert conflicts with own insert

- Found by an independent test of the checker, by a model.
- Symptom: A transfer from an account to itself failed in every attempt, and was proven.
- Cause: The probe for `always-fails` compared keys only as expressions.
- Fix: It branches on the equality of the keys.
- Cost: A larger probe for operations with two inserts into one table.
- Test: `tests/bugs/lost_work/insert_conflicts_with_own_insert`.
