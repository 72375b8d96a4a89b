# Flipped bit stops queue

- **Found by.** An independent test of the service, by a model.
- **Symptom.** A flipped high bit in a text column stopped every claim and each backup.
- **Cause.** Decoding failed before any checksum was compared.
- **Fix.** Text is decoded with replacement. A backup reads by cursor, since paging by a damaged key
  skips rows. A row that differs from its index causes `REINDEX`. Listings and retries with a key no
  longer believe a damaged run. Of 2,500 flips in the used bytes of a small store, 207 stopped the
  queue before `REINDEX` was added, and 112 after; nearly all of these make SQLite report a
  malformed file; see `bug-malformed-sqlite-stops-queue.md`.
- **Cost.** A Python call for each text value that is read.
- **Test.** `tests/service/test_damaged_data.py`
