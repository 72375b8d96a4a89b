# A malformed SQLite page stops the queue

- **Found by.** Random bit flips after the fix of `bug-flipped-bit-stops-queue.md`, by a model.
- **Symptom.** A flipped bit in a page's header or cell pointers stopped the queue and each backup.
- **Cause.** SQLite cannot read past such a page, and the store had one copy of its rows.
- **Fix.** Triggers keep a copy of each table except the cached results. On `SQLITE_CORRUPT`, a session
  builds a new database from the intact one of each pair, and writes it over the file with SQLite's backup
  API. Skipping the page was rejected, since it turns confirmed runs into 404.
- **Numbers.** Of 1,000 flips in the page headers and cell pointers of a store with 105 runs, 368 broke the
  queue, a backup or a lookup before, and 35 after. 27 of these were in the schema's pages. The other 8 hid rows
  without an error, so lookups and backups now also read the copy.
- **Cost.** That store grew from 287 to 516 kB. One run's transactions took 5.3 to 8.5 ms against 4.2 to 8.2,
  in six alternating runs.
- **Second test.** An independent test by a model found four gaps. SQLite reads a zeroed sector as rows of
  NULLs, which made a backup unusable, so a start and a backup now run `integrity_check`. A backup and a
  rebuild kept only the damaged frame of a blob; both now keep the intact one. On the replicated store, a
  revocation skipped a hidden token, and now fails instead, and a project's status now reads the copy
  (`tests/store/test_replicated_damage.py`).
- **Open.** The header and the schema's pages, without which SQLite finds neither copy, and a truncated file.
  See `bug-sqlite-zeros-are-believed.md`, also for damage while a server runs.
- **Test.** `tests/service/test_malformed_sqlite.py`
