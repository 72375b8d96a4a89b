# A lookup found no call from elsewhere

- **Found by** an independent test of the scenarios, by a model.
- **Symptom.** A refund without a key, behind a lookup of another service's charge, was proven idempotent.
- **Cause.** A provider starts empty, and only the slice could fill it.
- **Fix.** In the variant of outside results, earlier calls are the initial rows of a table that the lookup also reads, and an added peer can apply the call during the scenario. If a peer makes the call, its input is a third one. A guard for unreached steps would have made correct designs unknown.
- **Test.** `tests/bugs/scenarios/lookup_finds_nothing`.
