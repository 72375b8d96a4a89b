# A server returned to a former primary

- **Found by.** An independent test of failovers, by a model.
- **Symptom.** The old primary booted again, one server reconnected to it, and two stores confirmed one version.
- **Cause.** Any change of the timeline counted as a failover.
- **Fix.** A running server refuses an earlier timeline of its store, and tries the other hosts. A starting one waits for the servers that the old primary lists.
- **Cost.** To go back to such a copy on purpose, restart the servers.
- **Test.** `tests/service/test_failovers.py`
