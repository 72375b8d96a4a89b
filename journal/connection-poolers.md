# Connection poolers

## Problem

A stock PostgreSQL 15 behind PgBouncer 1.18 was failed over under a real server.

| Set-up | Next acknowledgement after the promotion |
|---|---|
| Direct | 0 to 1.1 s |
| One pooler in session mode | 15.4 s |
| One pooler in transaction mode | 15.4 s; 8 of 100 reads got 503, and the backup failed |
| A pooler on each node | none in 40 s |

PgBouncer caches the parameters that its first server connection reported, `in_hot_standby` among them. With `target_session_attrs=read-write`, libpq believes
that parameter, and refuses the new primary for as long as the pooler runs.

## Options

| Option | Result |
|---|---|
| Restart the poolers in a failover | A duty for the operator, and an outage if it is forgotten |
| Ask each host `SHOW transaction_read_only` | 0.9 s, but only with the standby first in the URL. The dead node's pooler accepts the login and holds the query until its next attempt to connect |
| **The same, with `connect_timeout` as the query's limit, after which that host is tried last** | Chosen. A URL with one host has no such limit, since waiting in a full pool is then the best that a server can do |

The 15 s of a single pooler are its `server_login_retry`, which no client can shorten.

`tests/service/test_poolers.py` requires that the first transaction after a promotion succeeds, in both orders and both modes.

## Transaction mode

The documents excluded it, but nothing refused it. That was worse than the errors above suggest. `synchronous_commit = on` was set for the session, so a transaction could run on
a backend without it. And psycopg numbers its prepared statements from 0 on each connection, so one client could run another's statement of the same name.

A pooler invents the PID in its greeting, so comparing that with `pg_backend_pid()` detects it in the query that is sent anyway. Behind a pooler, a session
prepares nothing, and sends its settings as local ones in the same message as `BEGIN`. Doing so for every connection would have been simpler, but would make the direct
connections parse and plan each statement again. The mode of a pooler is not visible to a client, so session mode pays that too.
