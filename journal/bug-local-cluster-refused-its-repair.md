# A local cluster refused the repair that it asked for

- **Found by.** An independent test of the operator's procedures, by a model.
- **Symptom.** `admin restore --data-dir` said that the store was not running.
- **Cause.** It read the URL from `cluster.json`, which exists only once the cluster is ready.
- **Fix.** The URL has its own file from the start.
- **Cost.** None.
- **Test.** `tests/service/test_operator_procedures.py`
