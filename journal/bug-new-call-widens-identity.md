# A new call widens an identity in the edit alone

**Found by** the search for an edit of an independent company whose checks did not end in 100 s. **Open.**

The edit adds one call, with the key `[change_6, input.reward_id]`, to a participant of a workflow. Another caller of that external has a derived value at
the second position of its key. `derived_layouts._unify_external_uses` then gives `reward_id` the parts of a derived value, in the whole saga.
The base has no such parts, so the gate reports changed identities, and the rollout treats every operation of the saga as having a new key.

The model of both releases has a workflow of 423 steps. Several `once_per` are violated in it, each after 3 to 5 million states, since each request
chooses its release. A faster search would only report these false findings sooner.

| Option | Result |
|---|---|
| Do not unify two keys that have different literals at one position | Not built. It covers this edit, but not keys without a literal. |
| Give both releases the layouts of their union | Not built. It covers the cause, but the comparison of reports needs it too. |

**Test:** `tests/constructs/test_shared_derived_keys.py`, a strict expected failure.
