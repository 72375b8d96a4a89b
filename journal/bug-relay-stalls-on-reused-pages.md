# The WAL relay stalls commits behind an upload into reused pages

- **Found by.** An independent test of the fix of `bug-zeros-in-both-copies-spread.md`, by a model.
- **Symptom.** An upload of 60 MiB into pages that a vacuum had freed gave all clients 503 for 21 s.
- **Cause.** The relay queried its standby for each of 15,000 pages, and waited for the replay once in each message.
- **Fix.** One query covers 128 pages, and its result holds until the next commit. At first it held for a second,
  which lost rows (`bug-lagging-standby-accepts-removal.md`).
- **Numbers.** In one run, that upload took 6.1 s, against 3.5 and 4.5 s into new pages. No request got 503.
- **Test.** `test_one_query_covers_many_reused_pages` in `tests/store/test_wal_relay.py`
