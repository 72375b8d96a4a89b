# Reduced slices, and planning in proportion to the edit

Times are CPU seconds for the generated company (seed 1) on a busy machine, without the checks themselves:
wide checks were stubbed as proven. Each is one run, or the median of 12 edits.

## The problem

A new member of an enumeration of the busiest topic needed thousands of checks, although no step named it.
A slice held each declaration whole, so every edit of one changed its key.

## What the key holds

| Option | Result |
|---|---|
| Check the reduced slice, take only a proof, and else check the whole one | Not built. The 3% of checks with findings are the expensive ones, and would run again. |
| Key by the reduced slice, and describe each finding again on the whole one | Not built. It needs a replay with a baseline for each finding after each edit of a topic, and a second kind of task. |
| Run the reduced slice, with removals that keep executions step for step (chosen) | Findings are cached too. A counterexample no longer names irrelevant values, and `replay` extends it. |
| Drop a peer whose rows differ from the operation's in a literal | Not built: only 5% of 8,415 peers. |

New checks for each edit, as mean and maximum. They count obligations, `absorbs_duplicates` and `keeps_identity` of
every channel, so they exceed what a run requests.

| Edit | Before | After | Cause of the gain |
|---|---|---|---|
| A member of the busiest topic | 4,090, 399 of them wide | 478, none wide | merged members. The rest are slices that name every old member. |
| A field of a topic and its publishes | 401 / 1,030 | 0 / 0 | unread fields and sent values |
| A column | 14 / 30 | 0 / 0 | unnamed columns |
| A requirement | 14 / 27 | 6 / 12 | peers' requirements |
| A bug | 43 / 355 | 14 / 28 | a direct publisher among several sources |
| A step; a new operation | 32 / 212; 26 / 222 | the same | The maxima are a topic's first or second publisher, which changes its order and copies. |
| A subscriber, a peer, a wide handler | 21, 22, 30 | the same | They change the peers. |

A sent field that separates labels must stay. Of several that do, the shortest name stays, so a new field can
still change a key. A synthetic field would be canonical, but counterexamples would name it.

## Planning

| Change | Gain by itself |
|---|---|
| An identity that the expressions imply needs no check | 13,170 to 10,328 checks from an empty cache |
| Together: that, members found by the digest of their slice before any reduction, footprints shared by equal steps, sent values only for the writers that matter, and cheaper hazards | busiest topic: plan 2.7 to 1.3, evaluation 2.7 to 1.0. Cold: plan 5.7 to 3.9, evaluation 6.0 to 1.8. Not measured apart. |
| A wide edit updates a copy of the decided graph, and not an empty one | busiest topic: evaluation 1.0 to 0.8. Slowest ordinary topic: 0.5 to 0.15 |
| The index recomputes only the keys whose contribution changed | Not measured apart. It is what lets `check` restore no profile. |

An edit of the busiest topic now takes 1.2 to load without forks, 1.0 to plan, 0.8 to evaluate and 0.5 to render,
against 1.1, 2.7, 2.7 and 1.0. The loader compiles 171 whole services, although 200 of their 1,230 operations
change. A memo for each operation was not built, since operations infer the types of keys from each other.

At ten times the model, planning takes 0.03 for a step, 0.14 for a new subscriber, and 40 from nothing.

## `check` after an edit

It took 7.8 s of wall time, of which 6.8 s planned, evaluated and rendered unchanged services.

| Option | Result |
|---|---|
| A resident process | Not built: `check` should leave nothing running. |
| Plan in forks | Not built: a CI runner has two cores. |
| Stored summaries for each service, and a new fixpoint over them | Not built: a second incremental algorithm beside the evaluator's. |
| Pickle the warm pipeline, with proxies for profiles, plans and checks (chosen) | 1.0 to 1.6 s at a load of 23. The incremental code is the service's own, and a history test compares the bytes. |

The target of 1 s is missed. An unchanged model takes 0.6 s for imports and output, the loader's snapshot
0.3 s, and the pipeline's 0.25 s (43 MB, half of it the report). The garbage collector took another 0.3 s until
the restored objects were moved to its oldest generation. An edit of a topic took 2.4 to 5.0 s.
