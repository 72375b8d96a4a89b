# Zeros in both copies of a row, or in a catalog, reach the standbys

- **Found by.** The author of the row copies, a model, as their limit (`bug-leader-damage-spreads.md`).
- **Symptom.** With `tokens` and its copy zeroed on the running leader, one insert removed the confirmed rows
  on all three nodes. With `pg_trigger` zeroed, one read damaged its index on all three.
- **Cause.** PostgreSQL takes a page of zeros for a new one. A standby applies the resulting records without
  reading its own page: an insert with the flag `INIT`, the image of an index page with dead entries, a truncation.
- **Fix.** The standby, which has the intact page, decides. Its WAL receiver connects to an abstract Unix socket
  of the supervisor (`wal_relay.py`), which decodes the stream (`wal_records.py`). Before a record of the first two
  kinds, it asks the standby for visible rows there (`removals.py`). If there are any, it lets the replay reach
  that record and asks again. Rows that remain end the stream, so no later commit is confirmed. When both standbys
  refuse, the leader writes the marker `damaged`, because its own page may be valid by then. One refusal is not
  enough: a standby with a lost write would depose one intact leader after another.
  A block beyond the standby's file and all earlier WAL passes without a query, which is the usual case.
  The catalogs get `vacuum_truncate = false`.
  An earlier note rejected a proxy because dead entries travel in page images. They can be read from the image,
  and only those of catalogs matter, since the leader rebuilds the other indexes.
- **Options that were rejected without being built.**
  - A trigger that checks the pages which an insert can select: the free space map makes that nearly all of them,
    and no trigger sees a TOAST table.
  - A third copy, or a logical one on each standby: the first moves the limit, and the second lacks the newest rows,
    which lie on exactly the pages that inserts use.
  - A delayed replay: commits after the record are confirmed already, so two histories would need a merge.
  - A check of truncation records: the standby holds the vacuum's exclusive lock by then, and would keep it.
- **What failed.** One `DO` block for the catalogs' options: its loop holds `pg_class` open, which it must alter.
- **Cost.** Medians of three alternating runs, at a load of 40 on 32 cores: one run's transactions took 27, 37 and 28 ms against
  24, 51 and 39 before, and those of a report of 8 MB 487, 527 and 703 ms against 250, 410 and 363.
  Patroni has no setting for the host in `primary_conninfo`, so `patroni_launcher.py` replaces one of its methods.
  A paused supervisor now stops its standby's stream. From the code, not observed: if a conflict blocks the replay of
  both standbys just as the leader reuses a page, commits wait for up to 30 s.
- **Limits.** A standby passes a record while the table is locked exclusively, or while it accepts no connection.
  The copies still cover one zeroed file then. Until the leader's next pass or write, it answers that a row which
  both its copies lack does not exist. Its index entry is no evidence against that: an aborted insert leaves one too, and the first
  read marks it as dead. The lock and the read are expected failures. If one standby refuses while the other is down, the store waits.
- **False refusals.** None in 150 s with 8,752 upserts of up to 100 kB, continuous vacuums and DDL, and ten restarts of a standby or its WAL receiver.
- **Test.** `test_zeros_in_a_row_and_in_its_copy_do_not_reach_the_standbys`, `test_zeros_in_a_catalog_do_not_reach_the_standbys` and
  `test_emptied_pages_on_the_newest_disk_do_not_survive_a_cold_start` in `tests/store/test_replicated_damage.py`.
  `tests/store/test_wal_relay.py` compares the decoder with `pg_waldump`, and reuses pages without a refusal.
