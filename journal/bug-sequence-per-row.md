# Sequence per row

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** A version that each order counts for itself passed as a `sequence`, and a key without the order was proven free of collisions.
- **Cause:** The layers order the values of any two inputs, and `keeps_type` accepted any counter.
- **Fix:** `plan/sequence_scopes.py` finds the other fields of each key with a `sequence`. The premise `counts_by` needs them to cover the key of the sender's counter, and `scopes_sequence` needs the rest of an identity that has the `sequence`. Changing the order of values in each layer was the other option, and needs a declared key.
- **Cost:** Comparisons count only for `ordering`. With them in every property, 261 more obligations of the generated company (seed 1, scale 1) were unknown, since its handlers send their own version to a parent's topic.
- **Test:** `tests/bugs/dependencies/sequence_per_row`, `tests/plan/test_routes.py`.
