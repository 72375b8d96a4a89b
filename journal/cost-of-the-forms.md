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
