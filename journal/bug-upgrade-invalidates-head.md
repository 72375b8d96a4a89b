# An upgrade invalidates a head

- **Found by.** An independent test of upgrades, by a model.
- **Symptom.** A head that 34d13c1 accepted had a new error. An invalid publication then entered it,
  and the repair of the first error stayed pending.
- **Cause.** Calls that wait for their own member were reported only in a model without other errors,
  so the repair seemed to add that error.
- **Fix.** That check always runs. A head with a new error still fails every pull request, since
  accepting it would bring wrong proofs back. The first step of an upgrade now finds such errors.
- **Test.** `test_error_in_one_service_hides_no_blocked_call_of_another` in `tests/model/test_validation.py`
