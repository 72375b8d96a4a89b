# The cost of listing the facts that a proof needs

A proof by search may use *dependent facts*: a callee replays its result, a peer keeps an invariant. Each one
becomes a dependency on another team's code, so a proof should list no more than it needs. On a company that an
independent author wrote, finding that list took 37% of the workers' time, with one exhaustive search for each callee.

All times are CPU-seconds of single runs on a loaded machine.

## One search for all removals

Dependent facts only remove executions. So a fact is needed if any trace that is already known is a violation without
it, which a replay tells in milliseconds. `minimize_dependent_facts` removes every fact that no known trace needs,
and confirms the remainder with one search. A violation of that search joins the known traces, and the loop repeats.

The resulting facts are the same as before. The case that showed the cost fell from 152 s to 28.6 s.

## Requests with many participants

A request that calls N participants and compensates on a failure was still exponential, because the *first* search
runs without facts: each attempt then gets another result from each callee.

| Option | 7 participants | Outcome |
|---|---|---|
| Search without facts first | about 230 s | before |
| The solver for all searches of such a request | 48 s | dropped |
| Start `recoverability` with all `result_replay` facts | 19.6 s | kept |

With over three callees whose results it uses, a check now consumes all their `result_replay` facts at once
(`slices/deferred_facts.py`). Its premises are optional: if one fails, the planner asks for the check that minimizes.
So a proof may list a fact that it could do without, but never omits one, and a design that is correct without a
fact is still proven. `idempotency` does not defer, since fewer facts can add repeats to what it reports.

## Durable workflows

A workflow with many steps counted as a wide operation and went to the solver. What makes the kernel slow is the
number of value tests, not of steps. With at most four tests (`has_many_cases`) the kernel gets its trial first. Six
such checks fell from 146 s to 3.5 s.

Raising the kernel's trial to six million states for all checks lost: 93 s became 104 s on the sample.

## What still stands in the way

The cost of a request is not linear: the three checks of one with ten participants take 120 s. That was 161 s before
the choices of a source and the subjects of labels were computed only once.

- The kernel's states grow as about N^4.7.
- A faulty request has about one finding for each participant, and the kernel starts again for each.
- Assigning the blame for each finding replays traces in Python: 4 to 17 s.
- `idempotency` without facts takes the solver 40 s. One input needs 17 strategies, and two inputs need about 430,
  one for each pair, although they share no row. A strategy that chooses each input's role by itself would not.

A rule for compensations would remove all four for correct designs. A kernel that keeps its frontier when a finding is
closed would remove the second.
