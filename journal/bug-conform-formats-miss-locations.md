# The annotations and the SARIF of `conform` miss their files

- **Found by.** An independent test of `conform` and `import`.
- **Symptom.** Names were relative to the working directory, a note had no location, and braces were not escaped.
- **Cause.** These formats did not share the rules of `check`.
- **Fix.** They use the same path from the repository and the same escapes. A finding without a location gets the model's first file.
- **Cost.** None known.
- **Test.** `tests/conformance/test_trace_drifts.py`
