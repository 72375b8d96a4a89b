# `conform` does not compare the key of an insert

- **Found by.** An independent test of `conform` and `import`.
- **Symptom.** An insert under `gen_random_uuid()`, a default or one literal conformed with `key: input.order_id`.
- **Cause.** A key that was no parameter was skipped.
- **Fix.** A generated or omitted column is a mismatch if the model takes the key from the input, and a literal is compared as a recorded value.
- **Cost.** A literal with a digit is still removed before the query is parsed.
- **Test.** `tests/conformance/test_trace_drifts.py`
