# Work beside an untested status or delete

- **Found by.** Independent tests of the verdicts, by models. The designs are model-labelled.
- **Symptom.** Two requests cancelled one booking and each freed a seat, paid one order twice, or redeemed one voucher. A cancelled order was shipped. Every obligation was proven.
- **Cause.** `ignored_misses.py` exempted every update of only literals, every call before the update, every delete but one beside an incrementing `update`, and every miss that another operation causes.
- **Fix.** All of these count. The exemptions now rest on what the work has: a message with only the identity behind an inbox, a counter that nothing tests or decrements, a flag that a poller clears, and a deleted row under the key of another write.
- **Options.** Counting all work beside a flag made `dirty_flag_fix` and `first_scan_starts_trip_fix` unknown. Counting every upsert beside a delete gave a hazard to 22 generated operations that release a hold.
- **Test.** `tests/bugs/races/work_beside_ignored_miss` and `tests/bugs/races/ignored_miss_variants`.
- **Cost.** Three operations of the generated company became unknown. Each moves money for every input and then ignores the miss of its status.
- **Variants.** A test of the fix, by a model, found six more wrong proofs, which are fixed too: a literal bonus, a read of an unrelated column, an amount in the same row, a debit before the status or after a keyed call, and a conditional upsert.
