# Fixes that have not passed the whole test suite

None of this is in the package. Delete each patch once it is applied.

| Patch | Content | State |
|---|---|---|
| `1-gate-lost-work-dependencies.patch` | The gate and the scope of tokens, the baseline of lost work, the premises on other operations. Apply with `git am -3`. | Two unidentified tests failed after the gate's commit, probably in `tests/cli`. Its upgrade steps are not in the changelog. |
| `2-*.patch` | Scenarios, runtime facts, hazards and stalls. Apply with `git apply -3`, after the first. | Unfinished. In the stalls, the prelude `FAIL_HEARTBEATS` must pass keyword arguments on. |
| `3-reported-cases.patch` | Models and scripts from independent tests, by models. Labels are model-labelled. | Not yet tests. |
