# Reads that no search judges

- **Found by.** Independent tests of the verdicts, by models.
- **Symptom.** Three races were proven absent: a field that is stored in a shared row and read back, a payout of `m.earned` before `paid: row.earned`, and a `bookkeeping` mark after an answer to an outdated question.
- **Cause.** In the first the read is current, in the second the rival relies on no written cell, and in the third no work is stale.
- **Fix.** `plan/hazards/unjudged_reads.py`. Pairing the question with every later write was built first: the search already finds those races, and it made their repair by compare-and-set unknown. A job that reads the shared row stays proven. Its steps are those of the correct pattern in which an event names a row and its subscriber forwards the latest state, so no guard for it was built.
- **Test.** `tests/bugs/races/unjudged_read`, `shared_row_read_back`.
