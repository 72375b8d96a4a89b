# A server with a new log answered from a restored backup

- **Found by.** An independent test of the operator's procedures, by a model.
- **Symptom.** It accepted a revoked token and reused a version. One publication stayed lost after the other servers had returned.
- **Cause.** A backup omitted `log_keepers`, so the store named no server to wait for.
- **Fix.** [The rule](which-store-a-server-may-serve.md). The backup's header has those rows, and each log adds the servers that started later.
- **Cost.** A restore on new machines needs the old logs or `accept-loss`.
- **Test.** `tests/service/test_operator_procedures.py`
