# Double route variants

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** This faulty design was proven: a double route whose messages each have a field of their own, or of which one is a local write.
- **Cause.** `double_routes.py` required one payload to be a subset of the other, and paired only publishes and calls.
- **Open.** No fix was tried.
- **Test.** `tests/bugs/dependencies/double_route_variants`.
