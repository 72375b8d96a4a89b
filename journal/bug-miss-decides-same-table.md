# A write after a miss on the same table lost an update

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** "Decrement if above one, else delete" was proven, though an increment between the two is deleted.
- **Cause.** The hazard for misses exempted the whole table of the miss, for the sake of "update, else insert".
- **Fix.** It exempts only an insert whose conflict loses nothing: it fails, is handled or assigns the same, or the miss assigns only literals. A callee's write after a miss counts too.
- **Test.** `tests/bugs/races/miss_decides_same_table`.
