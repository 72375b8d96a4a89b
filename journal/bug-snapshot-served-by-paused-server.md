# A server that was paused served a snapshot

- **Found by.** A review of the code, by a model.
- **Symptom.** It showed an old head until the server with the later commits returned.
- **Cause.** A server that had once checked the store trusted every later start of it.
- **Fix.** [The rule](which-store-a-server-may-serve.md): only a later timeline, or the replicated store, keeps that trust. Each transaction also compares the start of PostgreSQL.
- **Cost.** After a restart of PostgreSQL, requests wait for every server that was running.
- **Test.** `tests/service/test_unnoticed_losses.py`
