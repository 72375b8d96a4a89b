# A server without heartbeats claimed its lost run again

- **Found by.** CI, as a rare failure of `test_server_without_heartbeats_releases_its_workers`. The first failure left no store to read, and four reruns passed.
- **Symptom.** A server's heartbeats failed while its other writes succeeded. Its run ended after 15 s as unknown, by `fault`, with five interruptions.
- **Cause.** The peer returned the run to the queue, and the failing server won the race to claim it. The peer took it over again at each heartbeat, until the limit on interruptions.
- **Fix.** A server claims nothing until a heartbeat has committed again.
- **Cost.** After an outage of the store, claims resume at the next heartbeat, up to a second later.
- **Test.** `tests/service/test_interrupted_work.py::test_server_without_heartbeats_claims_no_run`
