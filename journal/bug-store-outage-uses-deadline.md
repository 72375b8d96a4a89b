# A store outage used up the deadline

- **Found by.** An independent test of the service, by a model.
- **Symptom.** After an outage longer than its deadline, a run of one second ended with every
  obligation unknown, and runs with that base inherited the unknowns.
- **Cause.** The resolver counted wall time, including its waits for the cache.
- **Fix.** `OutageTimer` measures the periods of 2 s or more in which calls of the cache are pending
  and none ends, and the deadline moves by their length. Counting every call would stop the clock of
  a run on a merely busy store.
  A second test showed that this misses a run that waits for its files, or whose partitioned search
  waits for a commit. The server therefore times its heartbeats in the same way, and sends the total
  with each poll of a planner. The longer of the two measurements counts.
- **Cost.** A run can end later than its deadline by the length of the outages.
- **Test.** `tests/pipeline/test_waiting.py`, `tests/service/test_interrupted_work.py`
