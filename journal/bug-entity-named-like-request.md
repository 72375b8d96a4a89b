# An entity that is named like a request

- **Found by.** A sweep, by a model, that renamed each `x_id` to `x_request_id` in 725 faulty models. Of the 15 that were then proven, one had this cause, and the others that of the inbox keys.
- **Symptom.** With `ride_request_id`, a refund that overtakes its charge was proven, and so were two charges with one provider key.
- **Cause.** The suffix alone made the field differ between two operations.
- **Fix.** The field is one source if an operation reads, updates or looks up by it what it does not create.
- **Limit.** Without such a step, two requests with their own `request_id` have the same steps as two requests about one ride. The proof lists the assumption that the keys differ.
- **Test.** `tests/bugs/dependencies/entity_named_like_request`.
