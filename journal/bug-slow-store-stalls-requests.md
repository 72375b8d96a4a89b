# A slow store stalled requests

- **Found by.** An independent test of the service under load, by a model.
- **Symptom.** With a slow leader, requests got no reply for 17 to 42 s. With the leader's WAL senders
  stopped for 12 s at a time, two submissions took 12 and 21 s.
- **Cause.** A request waits for the token table, for the batch ahead of its own, and for its own,
  each with a timeout of 15 s. Only new submissions were refused once a heartbeat had failed.
- **Fix.** A failed heartbeat refuses every request that has not begun its reply, with 503 and a hint.
  Interrupting the transactions was rejected: on a slow disk, a large one would never commit.
- **Not fixed.** The standbys replace a leader whose disk, link or whole PostgreSQL is slow. They do not
  notice one of which only the WAL senders or the servers' backends are stopped.
- **Cost.** A request can be refused although it would have committed a moment later, or does. Its
  retry with the same key finds the result.
- **Test.** `tests/service/test_interrupted_work.py`
