# What the further forms of a model cost

The lints also run on a model that is [split](written-forms.md), [forwarded](forwarded-callees.md) and [folded](folded-statements.md). Each form closed wrong proofs, so all three stay.
The main job on the company with flows, seed 9401, ran three times alternately with 200e1448 on 32 idle cores. A cell is the median, in seconds.

| Commit | Ordinary edit, p50 | Slowest ordinary edit | Busiest topic | Empty cache | Planner CPU: empty cache; an edit |
|---|---|---|---|---|---|
| 200e1448 | 0.55 | 2.7 | 8.5 | 61 | 117; 0.9 |
| 336c7937, before the forwarded and the folded form | 0.67 | 4.1 | 11.9 | 69 | 146; 1.1 |
| 8cb2825e | 1.28 | 19.7 | 65 | 114 | 250; 3.7 |

The workers' CPU for an empty cache rose from 1,250 s to 1,690 s too, so the forms are not the only cause. The commits between the last two rows were not measured one by one.
In an edit of the busiest topic, `ocean_sync.forward_shipment/is_analyzed` now ends at a limit.

Each form builds its own index and relations of the whole model (`planner/typed_hazards.py`), even if it changes few services. Folding inside the normal form would need no second pass. That was not tried.

The forms [now share](shared-forms.md) what they do not change.

## The copies of wide handlers

The main job at `ac5aaf78` was [two to four times slower](../docs/performance.md#against-earlier-releases) than at `f410d877`. `python -m benchmarks.planner --flows --seed 9701 --edits 20` ran at that commit and at `740732e1`,
at once, under a profiler, on three busy cores each. Each used its own generator. The phase `plan` is nearly all of the difference:

| Seconds | `f410d877` | `740732e1` |
|---|---|---|
| Empty cache: plan | 30 | 74 |
| Busiest topic: plan | 9.3 | 29 |
| Mean edit: plan | 0.13 | 0.29 |
| Mean edit: rollout | 0.017 | 0.020 |

So the guess that the gate's equivalence and layouts cost the time was wrong. The queries of a serial cold plan took 33 CPU-seconds in the declared model, **86 in the split form**, 9 in the forwarded one and 16 in the folded one.
The costliest were the copies of wide handlers, [one for each job](bug-second-selector-hides-fault.md). They share their tables, and the lints compare them in pairs, or for resends in triples.

Two changes keep all 1,407 hazards of that company, before and after the edit. The three versions ran at once, each on one core of a busy machine, in CPU-seconds:

| Version | Empty cache | Busiest topic |
|---|---|---|
| `740732e1` | 193 | 36 |
| Functions of one data flow are memoized, and the lint of missed inserts filters its writes before it pairs them | 162 | 37 |
| The lint of resends also builds no second successor without a timer or a poller | 149 | 29 |

An earlier pair of the first two rows gave 211 and 174, and 46 and 48. An independent company kept its 3,268 hazards and gained nothing: 127 before and 132 after, in one pair. The second change is exact: such a successor can never resend, and all of them follow the last one that can.
Beside a poller they are still built, because their trace sets the first values of cells, which a later poller's attempt reads. Its test is in `tests/plan/test_lint_growth.py`.

**Left.** The rest is spread over some twenty lints, so only fewer copies would remove it, and those close wrong proofs. The ordinary edit through a server was not measured again.
There even an edit of a comment took 3.6 s, which suggests a queue behind costlier runs. The waits for planners and the edits of old bases were not profiled.
