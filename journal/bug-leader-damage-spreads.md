# Zeros on a running leader reach the standbys

- **Found by.** An independent test of the store's verification, by a model.
- **Symptom.** 16 blocks of `runs` were zeroed on the running leader, outside its buffers. After ten
  more submissions, 27 acknowledged runs were gone on all three nodes.
- **Cause.** PostgreSQL takes a page of zeros for a new one. The WAL record of the first insert tells
  the standbys to initialize their intact copy of it. The window is the pause between two verifications.
- **Options that were rejected without being built.**
  - A trigger or a check before the commit is too late, since the record is replayed even after a rollback.
  - Comparing each index entry with its line pointer detects the loss only until the page has filled
    again. It also races with vacuum, and would mark all three nodes as damaged.
  - A standby that applies WAL later than one verification keeps the rows, but cannot vote in time.
  - Buffers that hold the whole store: it grows for ever.
  - A preloaded library that fails each read of zeros: PostgreSQL writes such pages itself.
  - A proxy that filters the WAL: dead index entries travel inside ordinary page images.
  - Copies in a migration: a managed PostgreSQL would refuse writes, with no supervisor to repair it.
  - A repair by `TRUNCATE`: a running backup would see an empty table.
- **Further paths.** A mere read marks the index entries of lost rows as dead. A vacuum truncates the
  zeros. The old index entries of an emptied page refer to its next rows, so an update could hit another run.
- **Fix.** Triggers keep a copy of every table that has a primary key (`replicated/row_copies.py`), and
  refuse writes that build on a loss. The leader compares and repairs (`repairs.py`), at once after a
  promotion and before a cold start confirms anything. An index with valid pages but wrong entries no
  longer disqualifies a node, since all three can have it. Lookups and backups fall back to the copy
  (`storage/table_copies.py`). The schema version is unchanged. One run of the test showed that a server's
  commit, which waits for a standby, blocked the repair of a cold start, so that repair ends such sessions.
- **Cost.** Twice the size. In three alternating runs, one run's transactions took 25.9, 23.4 and 47.8 ms
  against 18.6, 24.2 and 23.4, and a cached result 61, 56 and 86 µs against 24, 25 and 25. A first
  measurement showed no cost, because it ran before the copies existed. The pause between passes is
  now 10 times a pass instead of 20, since a pass reads twice as much: up to 9% of a core.
- **Left open then.** Zeros in both copies of a row, and in a catalog: see `bug-zeros-in-both-copies-spread.md`.
- **Test.** `tests/store/test_replicated_damage.py`
