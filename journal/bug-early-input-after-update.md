# An early input that awaits an update

- **Found by** faulty designs that a model wrote to test the fix of early inputs.
- **Symptom.** A shipment that overtakes its payment was proven recoverable if the payment sets a Boolean, an amount or a timestamp or deletes a hold, if the shipment is only a call, or if the table starts empty.
- **Cause.** Only an insert enabled work, and only the two inputs ran, from the declared rows.
- **Fix.** A deletion, or a change of a tested column that the input keeps, also enables work. That leaves out two inputs that toggle one column, and a debit after a credit. A version counts as a status. The exemption for a job ends if another operation publishes it too. May also starts from the later rows.
- **Test.** `tests/bugs/scenarios/early_input_after_update`.
- **Also found by** an independent test of the verdicts, by a model: `tests/bugs/scenarios/early_input_without_own_write`.
