# A count that faults reach got too few roots

- **Found by** a review, by a model, which compared the verdicts of 2,500 mutated flows between two builds, and read each difference. The label is model-labelled.
- **Symptom.** `row.used <= 2` was proven for a handler that grants a discount to each order *after* the second. Five orders break it, and so do three with two repeats. Eight of 24 variants of the two limits were proven.
- **Cause.** The *setup* of a count is the shortest list of roots that reaches it. One order did, since its two repeats use up the limit. Three counts then needed three such setups, and that list was searched without faults, so it reached too few counts.
- **Fix.** That list is also searched with the faults of one root, within low limits. All eight variants are disproven.

| Option | Result |
|---|---|
| Find each setup again without faults | Not built. It adds a search to every flow |
| Require the list with faults for a proof | Not built. A correct flow with a limit of four could end at the limit on states |
| Search it within low limits | Chosen. It concerns only a limit that admits two counts or more |

- **Cost.** Of 1,400 test models and their mutants, only one changed its verdict: a mutant with this fault. The flows of the generated company have no such limit.
- **Left.** A violation beyond those low limits is missed. The setups of a condition with three or more counters are still joined without faults; no faulty model for that was tried.
- **Test.** `tests/intent/flows/regressions/inverted_limit_bug.yaml`.
