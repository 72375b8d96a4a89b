# Inputs share message

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** Two inputs sent one `required` message, and the second was dropped.
- **Cause:** `required` counted only if a receiver incremented a column.
- **Fix:** Each `required` send needs `separates_inputs`.
- **Cost:** Sharing on purpose needs the `key` of `idempotency`.
- **Test:** `tests/bugs/dependencies/inputs_share_message`.

## Behind a relay

- **Found by.** A test of the gate, by a model.
- **Symptom and cause.** Only direct receivers were asked whether they count an identity, so a relay turned the unknown into a proof.
- **Fix.** The identity is followed through each send that has all of it.
- **Test.** `tests/bugs/dependencies/inputs_share_message/behind_relay_bug.yaml`.
