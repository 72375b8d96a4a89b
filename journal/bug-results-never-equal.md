# Two results were never equal

- **Found by** faulty designs that a model wrote to test the fix of outside results.
- **Symptom.** A call behind `card.holder == owner.name` was proven idempotent.
- **Cause.** Calls that are not `read_only` never return one value twice, even for different targets.
- **Fix.** In the variant of outside results, two members that a step compares can both be one constant.
- **Test.** `tests/bugs/scenarios/results_never_equal`.
