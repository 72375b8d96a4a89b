# A guard that returns to its value

- **Found by** faulty designs that a model wrote to test the fix of resets.
- **Symptom.** A compare-and-set was proven free of races although one input changes the status and another changes it back, or the row is deleted and created again with its version.
- **Cause.** That takes three inputs.
- **Fix.** Each such pair of writes adds a list of three inputs, which is searched without retries and redeliveries: the violation needs none, and they multiply the states.
- **Test.** `tests/bugs/scenarios/guard_returns_to_its_value`.
