# An `int` conforms with a timestamp or a `real`

- **Found by.** An independent test of `conform` and `import`.
- **Symptom.** Small increments of a large balance are lost in a `real`, and `conform` exited with 0.
- **Cause.** An unknown type had the empty kind, which matches any.
- **Fix.** An `int` or a `bool` needs an integer, a Boolean or an exact number.
- **Cost.** A timestamp that is modelled as an `int` needs an `accept`.
- **Test.** `tests/conformance/test_schema_drifts.py`
