# `conform` ignores when a span ends

- **Found by.** An independent test of `conform` and `import`.
- **Symptom.** A handler that returned before its background insert, or acknowledged before its publish was confirmed, conformed.
- **Cause.** Spans were ordered by their start, and the attempt's ending came last.
- **Fix.** Work counts from its end. A return or an acknowledgement before that is a mismatch, and work that overlaps the next step is unverified.
- **Cost.** Steps that the code runs in parallel are unverified.
- **Test.** `tests/conformance/test_trace_drifts.py`
