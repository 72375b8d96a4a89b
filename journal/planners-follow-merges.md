# Planners follow merges

## Problem

Each merge gives a new base. A planner whose last base was older planned every merge since then along with the next pull request.
An edit of a wide handler or a saga also waited for checks of seconds twice in a row: its own, and then those of its rollout.

## Options

| Option | Result |
|---|---|
| Advance the template more often | Not built. A fork of the template loses the memos of a planner |
| Load each base in all planners at once | Not built. No planner would be free for runs after a merge |
| **Idle planners load the latest base, a quarter of them at a time** | Kept. A run goes to the planner whose base differs in the fewest pages. The idle server polls every 0.1 s, and uses 3.6% of a core in all |
| **Start the checks of the rollout while the edit waits** | Kept. It decides nothing: the later run of that model finds its checks begun |

## Evidence

Tests show which base each planner holds, and that both sets of checks overlap. The gain in latency was not measured: it needs more cores than the four shared ones at hand.
