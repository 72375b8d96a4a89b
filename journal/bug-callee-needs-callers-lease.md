# Callee needs its caller's lease

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** A callee with `on_busy` on the `ttl` lock that its caller holds was proven recoverable.
- **Cause:** `avoids_lock` exempted every `ttl` lock, which is right only for a step that waits.
- **Fix:** A lease is a held lock, and `needs_lock` matches it with a step that has `on_busy`.
- **Cost:** Locks are compared by name, so a callee that takes the lease under another key is unknown too.
- **Test:** `tests/bugs/dependencies/callee_needs_callers_lease`.
