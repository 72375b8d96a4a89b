# The helper missed a reconnection and the database of PyMySQL

Found by an independent test of `conform`. `ping(reconnect=True)` lost an insert inside a recorded
transaction, and steps on two databases conformed. `execute(query, params=...)` and `next(cursor)`
raised `TypeError`.

**Cause.** `ping` was forwarded unrecorded, PyMySQL has `db` in place of `dbname`, and the proxy had
neither the drivers' keywords nor `__next__`.

**Fix.** A new handshake in `ping` or `connect` records a rollback and the reset of the session. The
helper reads `db`, and accepts both forms of call.

**Test.** `test_helper_records_the_implicit_commits_of_mysql` and `test_handler_conforms`.
