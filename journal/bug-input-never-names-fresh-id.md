# No input carried a generated identifier

- **Found by** an independent test of the scenarios, by a model.
- **Symptom.** Every race on a row whose key is a stored `fresh()` value was proven absent, and a comparison of a field with a stored token was never true.
- **Cause.** Fields get their values before the execution. The variant with `unique` fields covered only a key from `let`, for two properties.
- **Fix.** The variant follows the value through columns, and covers each property, by rules too. It leaves out the recoverability of the generating operation, whose retry needs a new value to avoid its own row. Binding a field at its delivery would be exact, but changes all three engines.
- **Test.** `tests/bugs/scenarios/input_never_names_fresh_id`.
