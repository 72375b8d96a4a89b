# A server forgot that PostgreSQL had fallen back to asynchronous commits

**Found by** writing the missing test of a known issue, which was said to last half a second.

**How it showed.** The standby of a synchronous pair stopped, and the primary's `synchronous_standby_names` was emptied, as a failover manager does. Both servers noticed that. One confirmed a run and was killed.
After the standby's promotion, the other server listed the runs without that one. It would have done so until the first server returned, and not for half a second.

**Cause.** Each server records in its row of `log_keepers` that commits are asynchronous. The standby never got those updates, so its rows described a synchronous failover, which waits for no server.
The surviving server had the truth in its checkpoint, but used it only for servers without a row.

**Fix.** If a server's own log last saw asynchronous commits on another timeline, it marks each row that claims synchronous ones. Only that server's log or `admin accept-loss` ends the wait (`instances.py`).

**What remains.** A server that was paused throughout the fallback has no evidence. To wait after every failover would need an operator whenever a machine with a server and the primary is lost.

**Test.** `test_failover_after_a_fallback_to_asynchronous_commits_awaits_a_dead_server`, on two real PostgreSQL servers. The test with a paused server is an expected failure.

**Cost.** After such a failover, requests get 503 until a dead server returns, as after any asynchronous one. If the new primary is synchronous, a running server can be marked once more, for at most one check of half a second.
