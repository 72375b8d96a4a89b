# Searches with a continuation never ended

- **Found by** an independent test of the main job, by a model, on a generated company of narrow handlers.
- **Showed as** unknowns by `deadline`, which are not cached, so each pull request without a base searched them again.
- **Cause.** The solver lacks pollers and continuations, and the kernel's last search had no limit on states.
- **Fix.** At small bounds that search ends at 30,000,000 states for one list of inputs, with an unknown that is cached. One core searched 1.0
  to 1.8 million states a second on these models. The largest search of the three reported models that does end had 36.8 million states in six
  lists. `bounds` on the operation lift the limit, which needs no new syntax and keeps the partitioned search for hot operations.
- **Cost.** A search at the default bounds that ended between that limit and the deadline is unknown until its operation declares `bounds`.
  Searches at larger bounds still end only at the deadline.
- **Tests.** `tests/checker/test_state_limit.py`.
