# Bug: gate renames

- Found by an independent test of the gate, by a model.
- Renames, moved marks, a coarser key, low bounds, `--select` and a merged external hid weakenings.
- Fields were paired by type, and steps by count. `field_renames.py` derives one mapping, and `step_flags.py` pairs steps. Ambiguity counts as a change. Reports grow by a digest for each used field.
- Tests: tests/bugs/gate.
