# `conform` compares only one of two messages with one name

- **Found by.** An independent test of `conform` and `import`.
- **Symptom.** The second version of an event lacked the identity, and conformed. A reference to a Protobuf file exited with 2.
- **Cause.** Messages were keyed by their first name, and a payload was resolved before its format was tested.
- **Fix.** Different nodes get different keys, and the format comes first.
- **Cost.** None known.
- **Test.** `tests/conformance/test_trace_drifts.py`
