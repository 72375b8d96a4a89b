# A cache that is cleared before the write

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** A reader that locks the row refills the old value between the two steps, and all was proven.
- **Cause.** An invalidation copies no cell, and the reader is never stale.
- **Fix.** `plan/hazards/early_invalidations.py`.
- **Test.** `tests/bugs/races/invalidation_before_write`.
