# `import` moves a write of another connection into the transaction

- **Found by.** An independent test of `conform` and `import`.
- **Symptom.** The draft was the correct design, and the code was not.
- **Cause.** Every event between `BEGIN` and `COMMIT` was nested.
- **Fix.** Such a write becomes a TODO that names it.
- **Cost.** None known.
- **Test.** `tests/conformance/test_trace_drifts.py`
