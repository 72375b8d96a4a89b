# Two clusters on one port

- **Found by.** An independent test of the operator's tools, by a model.
- **Symptom.** Two `cluster up` that started together on one port both reported ready.
- **Cause.** Both reservations succeed, and the readiness probe accepted the other cluster's server.
- **Fix.** The cluster's own server process must listen on the port. It costs nothing after the start.
- **Test.** `tests/service/test_local_cluster.py`
