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

## The whole company

On 9bff5e5, the company of seed 6553 with the four models of this case has 8,938 obligations. The cluster had one planner and four workers, on a busy machine.

| Submission | Deadline | Seconds | Unknown by `deadline` | By `limit` |
|---|---|---|---|---|
| First | 3,600 | 531 | 0 | 5, all in the added models |
| Second, with one changed step and no base | 100 | 2.3 | 0 | 5 |

None of the 82 seeded bugs was proven. Four workers cannot fill the cache within the default deadline, so a first submission with that deadline was not tried.
Four of the five checks ran again alone, without the cache, in 21, 29, 36 and 80 s. The last is near that deadline. The repetition also found
[a verdict that depended on timing](bug-limit-races-with-violation.md).

## Still at a limit

Both remaining models exceed the limit with two inputs of the checked operation. A rule could prove an operation
and its continuations separately, but the baseline runs a continuation only after its parent. So that needs a further premise, that neither's
work depends on the other's writes. It was reasoned and not built, since an error in it would be a wrong proof.

`atomic_job_with_retention.yaml` has all its findings after 21,263,565 states of one list, in 23 s, and the limit after a counterexample is 20,000,000.
It has no finding beyond the two that are reported. A higher limit would pass that one model, and lengthen every search that still reaches it.
