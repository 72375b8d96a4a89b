# A store outage used up the deadline

- **Found by.** An independent test of the service, by a model.
- **Symptom.** After an outage longer than its deadline, a run of one second ended with every
  obligation unknown, and runs with that base inherited the unknowns.
- **Cause.** The resolver counted wall time, including its waits for the cache.
- **Fix.** `OutageTimer` measures the periods of 2 s or more in which calls of the cache are pending
  and none ends, and the deadline moves by their length. Counting every call would stop the clock of
  a run on a merely busy store.
- **Cost.** A run can end later than its deadline by the length of the outages.
- **Test.** `tests/pipeline/test_waiting.py`
