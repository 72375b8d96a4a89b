# What an edit makes the planner repeat

## Problem

An edit cost the planner 0.59 CPU-seconds on average, and 2.2 in the tangled company, whose bursts saturated every planner. The budget is 0.04.

Figures are CPU-seconds of one process without forks, on seed 7301, for 60 edits or 40 tangled ones. Each is one run, on a machine so busy that equal runs differed by up to 30%. So two versions always ran side by side.
docs/performance.md has the result on other seeds.

## Where the time went

A sampling profile said "lints", which had led earlier work to make lints faster. Recording, for each repeated query, *which of its reads had changed* said more:

| Mean edit at `a08ba34c` | Load | Rollout | Index | Derived relations | Lints | Contexts, checks | Fixpoint | Report |
|---|---|---|---|---|---|---|---|---|
| Ordinary | 0.018 | 0.018 | 0.012 | 0.022 | 0.441 | 0.038 | 0.012 | 0.023 |
| Tangled | 0.023 | 0.767 | 0.353 | 0.342 | 0.483 | 0.111 | 0.072 | 0.083 |

Of the ordinary company's lints, 3% were those of the edited operation, 3% of its peers, and 94% of other operations.

## Roofline

What must be done is to load one service, lint its edited operation, plan its checks, and decide and encode its section. Without the queries and derived relations of other operations, the phases of the ordinary company sum to about 0.14 s
for the mean edit, which includes topic edits of dozens of services. A comment costs 0.01 s, and an edit of a table or a fact 0.02 to 0.07. So 0.04 at the median needs a cheaper plan of one service too, not only less invalidation.

## Changes

Each left all reports of the edits equal, and the hazards of 3,428 test models.

| Change | Gain by itself |
|---|---|
| A service with looked-up keys was read as a whole. Its resolved form now has projections too. With it: three lints share derived relations by channel, upstream flows read summaries by service, and two quadratic loops are gone | ordinary 0.59 to 0.35; tangled 2.25 to 1.60, and its median 1.06 to 0.44. The parts were not measured alone |
| The model of two releases gets no step digests and no summaries, and its blockers are listed once | tangled rollout 0.48 to 0.18; the slowest edit 15.8 to 5.6 |
| The value flow keeps its comparisons and edges | tangled index 0.29 to 0.17 |
| A query reads the intersection of two closures of work, and not both closures | at scale 3, 1,031 repeated queries of double routes became 81, and their 3.7 s 1.8. The mean did not move: 0.70 and 0.69 |
| A test for a key does not read its value; collisions are read by service; the analysis of an operation is keyed by content | within the noise: 0.36 and 0.35 tangled, 0.147 and 0.154 ordinary, at scale 0.6. Kept, as the contexts that it spares grow with the company |
| A reply is followed only toward the operations that await it | it was 15% of the edits of handlers at scale 3; not measured afterwards |
| A fork takes the lints of whole services | the 8 forks of a cold plan: 64 to 50 |
| A first plan starts 768 checks before it finds collisions, and the checks of resolved keys start with their obligations | not measured. The collisions take 3 to 10 s, during which the workers were idle |

A derived relation that calls one of the same level would be stale after an edit. That was a convention, and now raises an error.

On three new seeds the gains were smaller than on this one: 1.2 to 2.5 times for edits, none for one median with flows, and under a tenth for a cold plan. On seed 7413, 44% of the edits' time is the lint on resends, whose traces read each subscriber behind a busy topic. In the tangled company of seed 7411, a third is the closures over channels, such as `map_field_sources`, which are computed for each start.

To test the invalidation, 22,260 small random edits were applied in sequences of up to 12 to the test models with hazards: a deleted or moved step, another target, key or value, a deleted or copied operation. After each, all contexts equalled those of a new planner, and 5,391 edits changed a hazard. That is weak evidence for rare faults: 6,324 such edits did not find the stale proof below.

## Wrong guesses, and options that lost

- **A node has one target.** The memo of edges assumed that, and gave a stale proof: after a call had moved to another external with the same key and step index, that external did not depend on the senders upstream. A review by a model found it before any release.
  The random edits had not, as they replace whole services. The memo now holds the target.
- **Step indexes invalidate the value flow.** Labels that survive an insertion looked like the cure. Counting first showed that every edit which repeated the whole fixpoint had also added or removed an edge. Not built.
- **Origins could be kept by node.** A new send reaches only 763 of 6,580 nodes, and 1,006 of 3,995 sends. But those sends are compared with all others on their channels, upstream of which lie 20,000 of the 27,800 edges, and a new edge changes the *conflicts* of
  nodes that it does not reach. Patching those costs more than the 0.3 to 0.6 s of the fixpoint. An exact update needs a witness for each collision, and an argument for each absence.
- **Hiding unmentioned fields from the lints** might spare a third of an edit of the busiest topic. A dozen lints read the names of such fields, and missing one would give a wrong proof. The rest of that edit, 5 to 7 s, would still miss its target.
- **A tenfold limit on the fan-out.** With flows at scale 3, it leaves 5 of 363 operations at a limit. But 317 of them then have a traced hazard instead, so the operations with any hazard fall only from 1,312 to 1,266, and the lints take 183 s in place of 138.
  In the tangled company it changes nothing, as its cycles decide. Such a query reads thousands of operations, so most edits would repeat it.
- **Skipping the check of resolved keys for a disproven goal** would hide a second fault of an operation whose first is accepted.

## What stands in the way

- **The readers are real.** A new forwarder between two busy topics lies on the return path of about a hundred operations, and each query follows it again in 20 ms. Their number grows with the company: the mean edit costs 0.31 at scale 1 and about 0.7 at scale 3, while the
  median stays near 0.2. Only deleting `deferred-write`, `resend` and `double-route` in favor of declarations would end that.
- **Plans are keyed by service, and a slice holds its whole input.** An edit of the busiest topic builds the checks of 184 services again, to find the same reduced slices.
- **Stored bytes.** A blocker set is named by its content, so one new blocker of the tangled company renames the sets of most obligations: 50 kB of identifiers and 45 kB of sets. Comparisons and released readers rely on those names. The pages of a run take 9 kB, and halving them would enlarge their list as much.
- **Memory is linear and flat.** In 220 MB of a quarter of the tangled company, the report holds 25, the memos of its descriptions 21, the compiled model 16, and no other line over 11. The tangled company at scale 3 took 5.1 GiB over 16 edits; an earlier run had exceeded 12 GB. Nothing is loaded lazily or evicted.
