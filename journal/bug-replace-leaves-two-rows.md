# A replaced row of a `unique: false` table

- **Found by.** A review of the semantics, by a model.
- **Symptom.** Two inputs each delete a key and insert it, two rows stay, and race freedom was proven if the delete is `bookkeeping`.
- **Cause.** A delete that misses is no read, and two appends commute.
- **Fix.** A hazard pairs the delete with the insert. Row locks of that table do not exclude it. Counting a miss as a read in three engines was not built.
- **Test.** `tests/bugs/races/replace_leaves_two_rows`.
