# A small run waited behind a backlog

- **Found by.** An independent test of the service, by a model.
- **Symptom.** A run of one service ended unknown by `deadline`, because another submitter's run of
  400 services on the same planner had the same checks at the end of its queue.
- **Cause.** A second run only waited for a shared execution, so the scheduler never learned of its
  share.
- **Fix.** A check that is pending only on streams with over twice the run's backlog is submitted on
  the run's own stream too. The scheduler executes it once, and the first result withdraws the other
  submissions. Submitting every shared check again would double the messages of two large runs.
- **Test.** `tests/pipeline/test_waiting.py`
