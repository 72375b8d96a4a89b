# Unused binding hides a rejection

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** A caller that bound its callee's result and never read it was proven to lose nothing on a rejection.
- **Cause:** Each layer took any `as` for a sign that the rejection is handled.
- **Fix:** All four use `ignores_rejection`, which asks whether a step uses the `outcome`. Requiring a condition would block a gateway that returns it.
- **Test:** `tests/bugs/dependencies/unused_binding_hides_rejection`.
