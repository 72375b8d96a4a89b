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
- **Store each list under its digest, and the digest in the obligation.** Built first. The blockers of scale 0.25 fell from 12.7 to 0.4 MB, and the reading layer restores each list, so no consumer changed its
  logic. The guess that few edits change a list was wrong: a third of the tangled edits add a collision, which blocks most obligations. Such an edit stored 0.9 MB at scale 0.25, and its excerpt had 100 MB.
- **The same, with the digests in a table of the header.** Chosen. At scale 1, with stub proofs and without lints, such an edit stores 0.8 MB, and its excerpt has 6 MB, or 2 MB compressed. The gate reduces each pair of lists to the goals that differ,
  and compares one obligation for each distinct difference. The planner still takes 7 to 11 CPU-seconds for it on a loaded machine: 4 to 6 in the report, mostly to count the blockers of 330 sections again.
- **Format 2.** Every released client would refuse every report. Instead, up to 8 blockers stay in place, and one entry stands for a longer list. Its first form had the cause `limit`,
  which the project's own benchmark at once counted as a miss. It is now a finding. A released client cannot see a list change, so the server compares for it.

A section used to depend on the positions of every service that blocks it, so a comment in one of those encoded most sections again. It now depends only on their entries of `accept`.

## Options for exposed steps

- **Move them into the summaries of services.** The simplest, but a released client would then silently skip that part of its gate.
- **Omit the chunks that both reports have.** That is wrong by digest alone: the same steps can move from `exempt_steps` to `exposed_steps`, and the gate must see that. A chunk is compared together with the chunks that open its member and its input.

Outside that third, an edit of the tangled company at scale 0.25 stored 0 to 63 kB of new chunks, and its excerpt had 82 to 401 kB compressed. The wide handlers' `assuming_steps` and `definitions` are now most of the
report, 33 of 51 MB. They grow with the model, and not with its square.
