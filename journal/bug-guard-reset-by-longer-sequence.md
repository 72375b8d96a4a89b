# A reset behind an impossible shortcut

- **Found by** a review of the analysis, by a model.
- **Symptom.** A duplicate after cancel and reopen was proven absent once a `void` that can never run was added.
- **Cause.** One shortest path to each value was kept, so an impossible path hid the real one.
- **Fix.** Further simple paths of up to 5 inputs are searched sequentially if another cell can block the shortest.
- **Test.** `tests/bugs/scenarios/guard_reset_by_longer_sequence`.
