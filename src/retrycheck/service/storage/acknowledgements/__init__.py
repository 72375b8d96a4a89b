"""The acknowledgement log: a copy, outside the store, of each irreplaceable row that was confirmed.

Such a row only moves forward: a blob is immutable, a run ends once, a token is revoked once, and
the version of a project grows. Repair is therefore an idempotent merge, with no order among
writers. docs/acknowledgement-log.md has the behaviour that an operator sees.

- **Rule.** A process uses a store only if it has an identity of its log (`identities`), and if
  every log in `log_keepers` has been compared with this instance of it (`instances`). A backup
  and a checkpoint keep both tables. `commands` applies the rule to `admin`.
- **Segment.** One process appends to it, up to 16 MiB. Each record has a digest over its segment,
  number and rows, so damage costs only that record.
- **Write.** The transaction counts its record in `log_segments`, and the record is written before
  the commit. After the commit it is marked and flushed. If the commit is in doubt, the process
  starts a new segment, and the store's count decides.
- **Check.** Each confirmed transaction compares the sum of all counts, the time of the last
  retirement, the instance and the timeline with those that the process has seen. Twice a second, a
  server compares each count, and saves the counts, tokens and projects in its *checkpoint* file.
- **Loss.** A process that knows a higher count writes it to the store as expected. No server
  confirms anything until merges have reached it.
- **Failover.** If `synchronous_standby_names` is empty, each server records the timeline on which
  it has checked its log. On a new timeline, all wait for each of these servers. `admin` returns
  once a server's checkpoint has its token or revocation.
- **Scrub.** A server compares the logged rows with the store at its start, after a failover, when
  a request finds damage, and after 20 times the duration of its last scrub. Rows that only a
  backup has are compared only on such a request. It also verifies SQLite's file, and less often
  PostgreSQL's indexes.
- **Retirement.** A backup deletes the rows of `log_segments` that the previous one covered, except
  the latest 50 and those of the last week. One row records up to which time, so no log expects
  them. Nothing is retired while a server of another checker version runs.
- **Run identifier.** Its last 6 digits are a checksum with the store's identity, which tells a lost
  run from one that never existed. Each server lists the identifiers of earlier releases.
"""
