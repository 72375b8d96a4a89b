# Memory fault is cached

- **Found by.** An independent test of the service, by a model.
- **Symptom.** A search that ran out of memory left a cached unknown by dependency.
- **Cause.** A search that a fault ended was taken to mean that a callee's replay is needed.
- **Fix.** `checker/faults.py` makes a result uncacheable if any search of its check had a fault,
  unless it is a proof without an optional dependency. The script's model now fits in 110 MiB, so
  the test injects the fault into each search in turn.
- **Cost.** Such checks run again in each run.
- **Test.** `tests/checker/test_search_faults.py`
