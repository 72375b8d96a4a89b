# Overwrite by another service

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** Two services that overwrite one key were each proven idempotent.
- **Cause:** Peers end at the service, and only recoverability had a premise on keys.
- **Fix:** The premise `owns_keys` fails for overlapping keys of an `overwrite` external, whatever the inputs are. Each proof with such a call lists `distinct-provider-keys`.
- **Cost:** An operation that can never repeat its call is unknown too. A second check with the external as `none` would tell.
- **Test:** `tests/bugs/dependencies/overwrite_by_other_service`.
