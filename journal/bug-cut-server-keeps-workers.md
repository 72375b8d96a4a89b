# A server that was cut from the store kept its workers

- **Found by.** An independent test of the service, by a model.
- **Symptom.** Another server took the run over, but the cut one held half of the workers until its
  own deadline, and the search stood still.
- **Cause.** Only a committed heartbeat told a server that it had lost a lease.
- **Fix.** A server that has peers stops its unfinished runs after 10 s without a committed
  heartbeat. The workers keep the segments, so the new owner resumes. Pausing only the searches was
  rejected: the deadline would have run on. A server without peers waits, since nobody needs its
  workers.
- **Cost.** A server cannot tell a cut from an outage. After an outage of over 10 s, each run of a
  cluster with several servers is planned again, and repeats the checks that were not committed.
- **Test.** `tests/service/test_interrupted_work.py`
