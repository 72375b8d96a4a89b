# Reads that no search judges

- **Found by.** Independent tests of the verdicts, by models.
- **Symptom.** Three races were proven absent: a field that is stored in a shared row and read back, a payout of `m.earned` before `paid: row.earned`, and a `bookkeeping` mark after an answer to an outdated question.
- **Cause.** In the first the read is current, in the second the rival relies on no written cell, and in the third no work is stale.
- **Fix.** `plan/hazards/unjudged_reads.py`. Pairing the question with every later write was built first: the search already finds those races, and it made their repair by compare-and-set unknown. A job that reads the shared row stays proven. Its steps are those of the correct pattern in which an event names a row and its subscriber forwards the latest state, so no guard for it was built.
- **Test.** `tests/bugs/races/unjudged_read`, `shared_row_read_back`.

## Further variants: the reader is another operation

- **Found by.** Two independent tests of the verdicts, by models.
- **Symptom.** A job paid the amount of a later request, and a callee paid the payee of a concurrent one.
- **Fix.** `shared_arguments.py`. The earlier guess, that the steps equal those of a subscriber which forwards the latest state, held only in part: that one mostly sends several columns, overwrites, or is keyed by the row. The test for one handler already told these apart, and now follows the input to jobs and callees. For a job, only an `int` counts, since it is meant to see the newest address. A notice of only the newest amount, `notify_latest_price_fix`, does have the same steps, and now needs a mark.
- **Test.** `tests/bugs/races/shared_row_read_back`.
