# Early input asks another service

- **Found by:** an independent test of the verdicts, by a model.
- **Symptom:** A subscriber asked a service that had not yet handled the same event, heard `missing`, and never shipped. It was proven recoverable, even with `early_inputs: possible`.
- **Cause:** A query does no work, so it has no test for early inputs, and each of its answers is in the caller's baseline.
- **Fix:** The premise `asks_in_order` judges the query before and after each write of another operation, as for a send before a commit. It consumes `early_inputs: excluded`.
- **Test:** `tests/bugs/dependencies/early_input_asks_other_service`.
- **The generated company:** Two subscribers of one topic in a service stored their hold with `on_conflict: ignore`, so the second skipped its
  own. The same commit, `3107d2c`, made those 14 inserts of seed 4217 upserts, which lowered the company's share of unknowns.
