# Provider key across a call

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** A callee, or a subscriber further on, sent the provider key that another operation had used for the same input, and was proven recoverable.
- **Cause:** Keys were compared between the subscribers of one topic, and a caller's hazard covered neither publishes nor the callee's own obligation.
- **Fix:** `find_shared_keys` compares the routes of all calls of an external, and blocks both operations. It replaces the hazard of the caller. Keys of unrelated inputs stay an assumption, since the services may have separate accounts.
- **Test:** `tests/bugs/dependencies/provider_key_across_call`, `tests/plan/test_routes.py`.
