# Servers deadlocked while they refilled a store

- **Found by.** An independent test of the service, by a model.
- **Symptom.** Eight servers with 300 runs served nothing for 302 s on an empty PostgreSQL, with 3,052 deadlocks, while `/readyz` was 200.
- **Cause.** `REINDEX` raised a table lock while another server's merge held a read lock and waited for that table. Each loser rebuilt all tables again.
- **Fix.** Every transaction of a repair first takes the lock of the schema, a rebuild takes its strongest lock at once, and a server remembers its rebuilt tables until the repair ends.
  `/readyz` is 503 during a repair. The same script now ends after 3 s, without a deadlock.
- **Cost.** The repairs of several servers run one transaction at a time.
- **Test.** `tests/service/test_operator_procedures.py`
