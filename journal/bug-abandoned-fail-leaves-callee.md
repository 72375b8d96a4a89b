# Abandoned fail leaves callee

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** A caller gave up, and left its callee half done.
- **Cause:** Only a `return` in `on_timeout` counted as giving up.
- **Fix:** An abandoned `fail` counts, as does an abandoned end or row that a retry can reach before the answer (`plan/divergence.py`).
- **Cost:** Such callees must be `atomic`.
- **Test:** `tests/bugs/dependencies/abandoned_fail_leaves_callee`.
