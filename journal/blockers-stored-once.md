# Blockers are stored once, and excerpts omit unchanged steps

## Problem

Each obligation listed every check that blocks it, directly or not. Where a few faults block most obligations, that is quadratic: the report of one company had 625 MB, and an edit spent 56 to 79 s
building those lists. And every excerpt carried `exposed_steps` twice, 15 MB for an edit of one service.

The tangled generator, seed 1, showed how few of the lists differ:

| Scale | Obligations | Entries in their lists | Distinct blockers | Distinct lists | Bytes of the lists |
|---|---|---|---|---|---|
| 0.1 | 877 | 4,874 | 98 | 49 | 0.85 MB |
| 0.25 | 2,203 | 73,998 | 320 | 92 | 12.7 MB |

## Options for blockers

- **Store the graph of premises,** and let an obligation name its direct ones. An edit would then change least. But the gate skips obligations with equal bytes, and would need its own fixpoint to see that one has
  gained a blocker. That is a second implementation on which a pass rests. Not built.
- **Store each list under its digest.** Chosen. An obligation's bytes still change exactly when its blockers do, and the reading layer restores the list, so no consumer changed its logic. The gate reduces each pair
  of lists once, to the goals that differ. The cost: an edit that changes a blocker of most obligations stores their sections again.
- **Format 2.** Every released client would refuse every report. Instead, up to 8 blockers stay in place, and one entry stands for a longer list. The released gate fails if that entry changes. Its first form had the cause `limit`,
  which the project's own benchmark at once counted as a miss. It is now a finding whose target is the digest.

A section used to depend on the positions of every service that blocks it, so a comment in one of those encoded most sections again. It now depends only on their entries of `accept`.

## Options for exposed steps

- **Move them into the summaries of services.** The simplest, but a released client would then silently skip that part of its gate.
- **Omit the chunks that both reports have.** That is wrong by digest alone: the same steps can move from `exempt_steps` to `exposed_steps`, and the gate must see that. A chunk is compared together with the chunks that open its member and its input.

