# A failover did not wait for a log with later writes

- **Found by.** An independent test of failovers, by a model.
- **Symptom.** A publication was lost for good with `data_lost` at 0, in three ways: a server restarted while the standby lagged; a server returned with its name and an empty log; two machines had one name.
- **Cause.** The row of the restarted server was itself lost, and a server deleted every row with its own name.
- **Fix.** Servers put back the rows that they remember, and a starting one waits until the others have seen its row. A name removes a row only if the store has checked that log, and its process is gone.
- **Cost.** A replaced machine needs `accept-loss` after an asynchronous failover.
- **Test.** `tests/service/test_failovers.py`
