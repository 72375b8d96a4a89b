# Pending blocks other teams

- **Found by.** An independent test of the service, by a model.
- **Symptom.** One pending component kept a valid pair of other components out of the head.
- **Cause.** After an error in a file of the head, candidates were tried only one by one.
- **Fix.** A candidate is left out if an error of its attempt alone remains in the joint attempt,
  and the rest are tried together until none enters. The first version compared whole diagnostics
  and failed, since hints list the other components' names. Two related faults are fixed too: a
  pending component lost its token's project scope, and a stalled server applied a publication whose
  client had disconnected and published again.
- **Cost.** Up to one more validation for each pending component. With more than 16 that have
  errors, those are left out unexamined.
- **Test.** `tests/service/test_projects.py`
