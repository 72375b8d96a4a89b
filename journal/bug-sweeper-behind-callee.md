# Sweeper behind a callee

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** A sweeper with a key of its own was proven if the request wrote its row, or booked, through a callee.
- **Cause:** Continuations and labels come from an operation's own steps.
- **Fix:** The premise `shares_job_key` (`plan/hazards/repeated_jobs.py`) compares the keys of work with one label, through the callees and subscribers of both. It applies only if the operation also ends the match, since the poller's work is otherwise a second job.
- **Test:** `tests/bugs/dependencies/sweeper_behind_callee`, `tests/plan/test_routes.py`.
