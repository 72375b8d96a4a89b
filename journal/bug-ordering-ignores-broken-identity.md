# Ordering ignores broken identity

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** `ordering` and `race_freedom` were proven although a sender broke the identity.
- **Cause:** Only three properties had the premises on identity.
- **Fix:** Every property has them.
- **Cost:** A broken identity blocks more obligations.
- **Test:** `tests/bugs/dependencies/ordering_ignores_broken_identity`.
