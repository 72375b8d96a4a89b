# A rolling move served two stores

- **Found by.** An independent test of the operator's procedures, by a model.
- **Symptom.** Two servers with one log directory were ready on different stores, and two publications got one version.
- **Cause.** A server took a shared directory as proof that it had all of the other's writes, although that one still wrote.
- **Fix.** Each server holds a lock on a file that names its instance of the store. No server or command uses a directory that is locked for another.
- **Cost.** One empty file for each start of PostgreSQL. Servers of 0.2.0 take no lock.
- **Test.** `tests/service/test_operator_procedures.py`
