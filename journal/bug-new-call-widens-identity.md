# A new call widens an identity in the edit alone

**Found by** the search for an edit of an independent company whose checks did not end in 100 s.

The edit adds one call, with the key `[change_6, input.reward_id]`, to a participant of a workflow. Another caller of that external has a derived value at
the second position of its key. `derived_layouts._unify_external_uses` then gives `reward_id` the parts of a derived value, in the whole saga.
The base has no such parts, so the gate reports changed identities, and the rollout treats every operation of the saga as having a new key.

The model of both releases has a workflow of 423 steps. Several `once_per` are violated in it, each after 3 to 5 million states, since each request
chooses its release. A faster search would only report these false findings sooner.

| Option | Result |
|---|---|
| Do not unify two keys that have different literals at one position | Not built. It covers this edit, but not keys without a literal. |
| Give every derived value a layout of one fixed size | Not built. Each slice would carry the largest layout, and which slots are widened would still depend on other operations. |
| Describe the model in a report before it is widened | Not built. Findings, their steps and the digests of checks all come from lowered slices. |
| Ignore the parts named `~1` in the comparison of declarations | Not built. It leaves the rollout, and each rule that compares digests of steps. |
| Give both releases the layouts of their union | Chosen. |

**Fix.** `align_layouts` solves the layouts for both models at once, with the constraints of both versions of each edited service, and lowers both again. The rollout compares those.
A stored report cannot depend on another model, so the run also compares the reports of the aligned models. `rollout.relowered_ids` lists the subjects that are weakened only without the alignment, and the stored comparison omits them.
A subject with a real weakening keeps its false causes too. If the union has no finite layout, the models are compared as before, which fails the gate.

**Cost.** None if the two models have equal layouts. Otherwise one more solution of the layouts, and if that changes a model, one more run of it and two comparisons. The edit still checks each operation that it widens again.

**Test:** `tests/constructs/test_shared_derived_keys.py`.
