# Inputs share message

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** Two inputs sent one `required` message, and the second was dropped.
- **Cause:** `required` counted only if a receiver incremented a column.
- **Fix:** Each `required` send needs `separates_inputs`.
- **Cost:** Sharing on purpose needs the `key` of `idempotency`.
- **Test:** `tests/bugs/dependencies/inputs_share_message`.
