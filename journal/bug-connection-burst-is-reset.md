# A burst below the limit on connections is reset

- **Found by.** An independent stress test.
- **Symptom.** Of 4,000 simultaneous submissions, about 1,870 got a reset and no retry hint. The documented limit is 5,120.
- **Cause.** The listener kept only 2,048 sockets that it had not started yet.
- **Fix.** It keeps as many as the limit on connections. The same burst got 3,907 times 202, and 93 times 429 with a hint.
- **Cost.** Up to 3,072 more descriptors, within the share of the limit on open files that the listener already had.
- **Test.** `test_burst_below_the_limit_waits_for_a_busy_server` in `tests/service/test_connections.py`
