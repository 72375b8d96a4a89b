# An unfinished base

**Problem.** An independently written company of sagas ended its empty cache with 3,521 of 8,331 obligations unknown by the deadline. Nothing continued those checks, every edit inherited them, and 82 of 122 pull requests exited 4, even comments.
The skip of a slow check applied only to 256 checks, and only once all remaining ones were slow. A later run of the base had more results than the edit, and each difference counted as incomplete.

**Design.**

1. A run with a long deadline finishes the base. The workers share its checks with every run that needs them.
2. An edit skips all checks that its base needs too, as soon as it waits for one that has passed a deadline on this server, or after 30 s. The memory is by check and not by base, because each merge gives a new base with the same backlog.
3. Before it skips, the run computes the base's report from the cache. That report has no result which the edit's lacks. The run compares the two, waits for the checks that this comparison needs, and stores the identifiers of the obligations that the edit affects.
4. The stored comparison drops an incomplete change of any other obligation. Two runs of one model are never incomplete.

**Options for the race between the two stored reports.**

| Option | Why not |
|---|---|
| The stand-in ignores cached results of the checks that the edit skipped | Results live on in the planner's memory and in its memoized verdicts. It would need a cold planner, which takes 41 s for that company. |
| An unfinished check with the base's digest is unchanged | A proven obligation has no digest, and an unfinished check has more possible blockers than a finished one. |
| Ignore a further blocker if its operation is unedited | It misses an edited operation in the middle of a chain, which leads to an unedited failure. |
| Compare inside the run, in a known order | Chosen. It costs one evaluation of the base and one comparison, and only while the base is unfinished. |

None of the first three was built. Skipping at once, without the 30 s, would give the first pull request of every small model a report full of unknowns.

**Measured** with the case's script: 8 sagas, 2 workers, a deadline of 10 s, on four shared cores, one run.

| | Before | After |
|---|---|---|
| CPU of the idle cluster in the 10 s after the base's deadline | 0.4 s | 18.4 s |
| Two comments | 10 s each, the deadline | 1.2 s and 1.0 s |
| A comment against a later run of its base | exit 4 | exit 0 |

The figures before are those of the case's notes. A company of full size was not measured.

**Left.** A check that is running at the deadline of a base starts again in the long run, unless an edit has already started that run. An edit of a receiver behind an unfinished sender is still a weakening, and does not wait for the sender.

## Checks that follow finished ones

On 32 cores, the pull requests of a company whose base had missed its deadline still took 48 to 86 s at the median, and a comment up to 117 s.
A finished check leads to further ones, such as the search behind a rule's proof. No run had seen those overdue, so each edit waited for them.

- A run skips all that its base lacks from its start, if the base lacks a check that is overdue in it or in a run of the last 30 s. While it waits, it examines the base again each second.
- The checks that it skips only beside overdue ones are not recorded as overdue. Otherwise the checks of each merge would prolong the backlog without end.
- A stand-in no longer counts as a base for the planners to follow.
- The memos of summaries, verdicts and searched premises keep the unfinished outcomes that they read, and an edit takes those outcomes from its base. Before, each edit derived and rendered every unknown obligation again.
  The memos alone gained nothing: the first evaluation of an edit lacked the outcomes, and undid all that depended on them. They are now offered before it.
- Unfinished checks get named digests only while a run has at most 32 of them, instead of 256. One takes up to 50 ms. Without it, the comparison does not recognize a renamed check.

**Measured** with `benchmarks.pull_requests` on a quarter of the company with flows, 37 edits with merges. A hook held back the checks of a sixteenth of the base's operations for 215 to 325 s.
Both clusters ran at the same time on four shared cores, once.

| | Before | After |
|---|---|---|
| Edits: median, maximum | 18.9 s, 95 s | 2.8 s, 99 s |
| Comments: median, maximum | 12.0 s, 90 s | 1.2 s, 4.1 s |
| Edits over 30 s | 14 | 6 |
| CPU-seconds of the planners for each edit | 2.2 | 1.0 |

**Left.** In each of those six, the comparison was incomplete without a check that was held back, so the run waited for it by design. In four, one obligation of the edited service was blocked by an unfinished check of another service.
One of these edits only changed the size of a pool, and then reported no change. A finer test of what an edit affects could spare it the wait.
