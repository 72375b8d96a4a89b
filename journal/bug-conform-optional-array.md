# An array that is not required never conforms

- **Found by.** An independent test of `conform` and `import`.
- **Symptom.** `conform` advised `optional`, which the loader refuses for a list.
- **Cause.** Nullability was compared for lists too.
- **Fix.** An absent list is an empty one, so it is not.
- **Cost.** None known.
- **Test.** `tests/conformance/test_trace_drifts.py`
