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

## The advice of the unknown

Each edit was applied to the two models that still reach the limit, with `check --jobs 2` on a busy machine.

| Advice | `credit_quote` | `submit_credit` |
|---|---|---|
| Publish after the last write | proven in 1 s | not tried |
| Publish through an outbox in the last transaction | proven in 2 s | The limit moves to its subscriber. With the same edit there, no limit is left after 3 s, and the unknown names a literal `version` |
| `bounds: {inputs: 2}` | proven in 67 s | no verdict in 400 s |
| Lower the bounds | unknown: "Raise each bound to its default" | not tried |

The general help for a limit also advised more memory or workers, which no cached limit depends on. It now advises a simpler
operation, or lower bounds only where they exceed the defaults.
