# A server without power kept its connections

- **Found by.** An independent test of failovers, by a model.
- **Symptom.** Its sessions stayed for two hours, and two such losses used up `max_connections`.
- **Cause.** Only the client's side had keepalives.
- **Fix.** Each session sets them for PostgreSQL's side too, which ends it after about 25 s.
- **Cost.** None.
- **Test.** `tests/service/test_operator_procedures.py`
