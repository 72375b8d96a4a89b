# A stalled disk blocked a partitioned search

- **Found by.** An independent test of the service, by a model.
- **Symptom.** If the first worker of a lease had a stalled disk, the search never started, while
  that worker sent heartbeats.
- **Cause.** One worker was asked for the first context, once, without a timeout.
- **Fix.** One more worker is asked after each stall timeout. The later phases already suspend a
  worker that does not answer. The worker is not restarted, since a process that waits for a disk
  may not die.
- **Cost.** Such a search starts 30 s late.
- **Test.** `tests/cluster/partitioned/test_stalled_worker.py`
