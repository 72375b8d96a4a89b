# A cancelled search left its segments

- **Found by.** An independent test of the service, by a model.
- **Symptom.** After a cancellation or a deadline, each worker kept the segments of a partitioned
  search for 10 minutes.
- **Cause.** The scheduler closed the lease before it cancelled the search, so `CloseSearch` reached
  no worker.
- **Fix.** The lease now closes when the cancelled search has ended. The old order had also kept the
  segments for the next owner after a drain, a handover or the death of a planner, so those now mark
  the running searches as resumable, which keeps it.
- **Cost.** A longer run after a deadline searches that leaf from the start.
- **Test.** `tests/cluster/test_scheduler.py`
