# Two operations passed one test

- **Found by** an independent test of the fix for deferred writes, by a model.
- **Symptom.** A payment by card and one by wire each test the status and send a command, and only the reply sets it. Both were proven free of races.
- **Cause.** The second input was always one of the same operation, and the writers in the chain were no rivals.
- **Fix.** The races of the other operations that test the table are built too. One that is not stopped by the claim is a rival if the two chains differ in their work, whose keys are compared in terms of the tested row.
- **Limit.** The rival must test the table itself, not through a callee.
- **Test.** `tests/bugs/races/deferred_write_two_entry_points`.
