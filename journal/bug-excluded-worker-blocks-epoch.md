# An excluded worker with a stalled disk blocked later epochs

- **Found by.** A reading of the cluster for waits without a timeout, by a model.
- **Symptom.** In the simulator, an epoch waited for the whole exclusion of a worker, which is 120 s by default and doubles.
- **Cause.** A worker that is excluded as slow, or for its disk, is still asked for its segments. After the timeout it was to be suspended as
  unreachable, but a worker that was already suspended kept its cause. Epochs that balance or roll back await every reachable worker.
- **Fix.** `unreachable` replaces the other causes, and never shortens the suspension.
- **Test.** `tests/cluster/partitioned/test_stalled_worker.py`
