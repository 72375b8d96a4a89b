# Retry sends other values

- Found by an independent test of the checker, by a model.
- Symptom: A retry paid out 0 after its first attempt had emptied the wallet.
- Cause: A label omits values that are not literals.
- Fix: A pattern finds a step that uses a read column after a commit has deleted it, or set it to a literal or a field.
- Cost: No search. The pattern is syntactic, so it can miss a value that passes through other steps. The verdict is unknown, not disproven.
- Later replaced by a comparison of serial runs: see `bug-erased-value-variants.md`.
- Test: `tests/bugs/lost_work/retry_sends_other_values`.
