# A version guard that drops work

- **Found by.** Independent tests of the verdicts, by models.
- **Symptom.** A last-seen sequence number lost a delta, a payout or a patch of another column, and recoverability was proven.
- **Cause.** The baseline runs the inputs in either order, so "2, then 1 skipped" is a complete total.
- **Fix.** `plan/hazards/version_guards.py`. Counting every increment behind a guard was built first, and hit 42 operations of the generated company (seed 1) that store a snapshot and keep a total beside it. Such a total is now exempt if the operation requires `ordering`, although a late input does lose its amount: that is an expected failure. Requiring `publish_order` for every field made two correct designs with a broker's offset unknown, so such names need none.
- **Test.** `tests/bugs/lost_work/high_water_mark_drops_work`.
- **Second test.** An independent test of the fix, by a model, had six more forms proven: a stored `version + 1`, two statuses that report nothing, an amount from another table, a delta that is forwarded with its version, and a row under the version. All six are now tests.
- **False alarms.** The same test had three correct designs unknown: a row's own version counter, a tombstone with `deleted_by`, and a status that branches choose. The first two are told apart only by the names of their columns.
- **Third test.** `input.version >= row.last + 1` passed for a test of a gap, and a caller that treats `duplicate` as `ok` for one that notices the skip. Both are fixed.
- **Under `ordering`.** The exemption is gone: it proved real losses. On the company of seed 4217, 30 more operations have the hazard, of which 25 had been proven. Each adds a field to a total behind its guard, so the generator's label was wrong. A further test for calls that send an amount was built and removed: the search already reported all five forms that were tried, since a fault separates the call from the write.
- **The share of unknowns.** With all new guards, 450 of the 8,793 obligations of that company were unknown at 53480a41 (5.12%), above the target of 5%. Exempting an increment whose condition has a further field was built, and proved 19 of them again. It was discarded, since those are wrong proofs.
- **Messages.** A model's review found a toll that is published behind such a guard, in one transaction with its write. A message with an `int` field and none of the stored state now counts. One that also has such state is a change event, which a late input rightly omits, so `toll_in_change_event_bug` stays an expected failure.
