# The death of a server cost a run its answer

- **Found by.** An independent test of the service, by a model.
- **Symptom.** A search of 53 s with a deadline of 71 s ended unknown by `deadline` when its server
  died late in it.
- **Cause.** The finished tasks of a search that is not partitioned exist only in the server, but
  their time was charged to the deadline.
- **Fix.** The next owner is charged only the earlier time beyond one whole deadline, so one fault
  takes no time from a run, and repeated faults cannot extend it without a limit. Committing the
  records of finished tasks would also save the work. It was not built: it needs a new table and a
  new kind of trust in stored coverage.
- **Cost.** An interrupted run can take twice its deadline, which was over the two minutes of a pull
  request until [that was limited](bug-takeover-exceeds-two-minutes.md).
- **Test.** `tests/service/test_interrupted_work.py`
