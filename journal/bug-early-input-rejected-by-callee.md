# An early request whose rejection is acknowledged

- **Found by** faulty designs that a model wrote to test the fix of early inputs.
- **Symptom.** A callee rejects the cancellation of an unknown order, the subscriber acknowledges that, and both were proven recoverable.
- **Cause.** A rejection counted as handling an early input, whatever the caller did with it.
- **Fix.** The callee's slice lists the rejections after which a subscriber or a compensation neither fails, nor ends with a mark, nor does other work. Those handle nothing. A hazard on the caller could not consume `early_inputs: excluded`. A rejection that another request passes on is not followed.
- **Test.** `tests/bugs/scenarios/early_input_rejected_by_callee`.
