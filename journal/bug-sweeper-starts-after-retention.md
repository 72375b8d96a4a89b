# A proof did not list the delay of a continuation

- **Found by** an independent test of the checker, by a model.
- **Symptom.** A sweeper was proven to stay within `retention`, with no assumption about when it starts.
- **Cause.** `retry_window` began at the first attempt, and the wait before it counted as zero.
- **Fix.** A continuation's window begins at the commit or send that gives it the input. A proof that consumes it lists `continuation-window`.
- **Cost.** None: no verdict changes.
- **Test.** `tests/bugs/test_runtime_assumptions.py`.
