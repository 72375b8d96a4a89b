# Shared work excused real losses

- **Found by.** An independent test of the verdicts, by a model. The cases are from a review of the code, by a model.
- **Symptom.** An early scan whose mark missed an absent row, a job that read back another's value, and a webhook that voided its capture were proven recoverable.
- **Cause.** `shared_work.py` took each earlier write for a lasting mark that no other input changes, counted undone work, and took any two values that are no literals for equal.
- **Fix.** A mark must reach a row that exists and stays. An own write with a field in a tested column counts as a change. Undone steps do not count, writes compare the sources of their values, and a peer of a join must require recoverability.
- **Test.** `tests/bugs/lost_work/shared_work_excuses_loss`. The earlier code proves the new faulty models.
