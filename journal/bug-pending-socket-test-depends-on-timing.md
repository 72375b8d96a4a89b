# The number of closed pending sockets depended on timing

- **Found by:** `test_oldest_pending_sockets_are_closed_when_more_arrive_than_the_server_can_start`, which failed in 1 of 14 repeats on a busy machine.
- **Symptom:** 30 of 64 sockets were closed, where the test expects at least 32.
- **Cause:** The listener yielded after `MAX_PENDING_SOCKET_COUNT` accepts, which the test lowers to 16. So it did not empty the accept queue at once, and a slow iteration started up to 16 sockets in between.
- **Fix:** It yields after as many accepts as the queue holds. Both constants are 2,048, so a server behaves as before.
- **Test:** that test, unchanged.
