# A takeover granted a whole deadline again

- **Found by.** An independent test of the service under faults, by a model.
- **Symptom.** A run with the default deadline lost its server after 85 s, and got its report after over three minutes.
- **Cause.** [The fix of a lost answer](bug-one-fault-costs-the-answer.md) granted the elapsed time again, whatever the deadline.
- **Fix.** With at most the default deadline, all owners together get at most 110 s. The other 10 s are for the takeover and the report.
  A fixed grant of 10 s was rejected: it would bring the earlier bug back, in which a search of 53 s had a deadline of 71 s.
- **Cost.** A search that needs over 55 s, and loses its server late, is unknown by `deadline`. Nothing stores its finished tasks, so either the answer or the two minutes are lost.
- **Test.** `tests/service/test_interrupted_work.py::test_run_that_loses_its_server_late_ends_near_its_deadline`
