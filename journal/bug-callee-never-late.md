# Callee never late

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** `ordering` and `serialization` were proven although a callee could apply a request after its timeout.
- **Cause:** Only externals had late calls.
- **Fix:** `plan/late_requests.py` checks the goal again with each callee as a `by_key` external. If that is not proven, the callee must do no work.
- **Cost:** One more check for each such goal with a callee. The generated company (seed 1, scale 0.15) went from 7 to 9 unknowns of 1,326.
- **Test:** `tests/bugs/dependencies/callee_never_late`.
