# Job before commit behind a callee, a forwarder or its own handler

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** A job that was published before its row's commit was proven if one handler both sent and took it, if it passed a forwarder, or if the publish or the read was in a callee.
- **Cause:** Only a direct subscriber in the same service was a continuation, and only by its own steps.
- **Fix:** `plan/hazards/uncommitted_rows.py` judges each access to the row before and after the write, climbs to the callers through their tests of `outcome`, and follows `plan/routes.py` back to the send. It also covers a write in a callee, an update and a delete. Making a subscriber its own continuation was the other option: that needs a bound on the inputs that it gives itself in every layer, and covers no second service.
- **Cost:** The verdict is unknown, not disproven. The key must be passed on as a field or a binding. 7 operations of the generated company (seed 1, scale 1) have such a route.
- **Test:** `tests/bugs/dependencies/job_before_commit_in_one_handler`, `job_before_commit_via_callee`, `tests/plan/test_routes.py`.
