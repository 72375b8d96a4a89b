# `conform` does not compare a poller's query

- **Found by.** An independent test of `conform` and `import`.
- **Symptom.** `AND attempts < 3`, which abandons jobs, conformed.
- **Cause.** Any read of the polled table was tolerated.
- **Fix.** A read of it that is not by key must test the columns and literals of `poll.where`.
- **Cost.** A selection outside the attempt's span is still not compared.
- **Test.** `tests/conformance/test_trace_drifts.py`
