# Copies that diverge from their source

- **Found by.** Two independent tests of the verdicts, by models.
- **Symptom.** Ten designs were proven: read models that apply snapshots in any order, versions that a write does not raise, two callees or two literals in opposite orders, a backfill and a cache fill after the event, and a recount beside a queued increment.
- **Cause.** Two blind writes do not race, and the order of delivery was left to `ordering`, which is no default. The known copies needed a field and a write of the operation itself.
- **Fix.** `published_copies.py` and `crossed_copies.py` give unknown. The source of a copy can now be a callee.
- **Options.** Every subscriber that overwrites a cell with its publisher's value made 64 more operations of the generated company (seed 4217) unknown, 0.7% of its obligations: they store a note in a record that requests also edit. Limited to tables that only subscribers write, it is 3. Limiting it to topics with one publisher was rejected, since a second publisher would then remove the hazard.
- **Open.** A setting that goes to a `by_key` external has the steps of a notification of that change, which may arrive in any order. Only the kind `overwrite` says that the external keeps the last value, and with it the search finds the race.
- **A new false alarm.** `cart_line_fix` has the steps of `remote_cache_fill_bug`, and is unknown with it. The wrong proof is the worse of the two, so the guard stays, and its reason names the mark that settles it.
- **Test.** `tests/bugs/races/copies_diverge`.
