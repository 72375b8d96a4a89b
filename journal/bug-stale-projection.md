# An older projection overwrote a newer one

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** A subscriber that reads a row and stores a copy, or a recomputed sum, was proven free of races.
- **Cause.** The race needs three inputs, and the input that outdates the read is not the one whose write is lost. A stale read requires the two to be one.
- **Fix.** `plan/hazards/projections.py` finds an overwrite of a cell of the same entity from a read, also through a call, from a `read_only` external, or under a key from a row. The locks and members that exclude other hazards exclude it too.
- **Options.** Extending `outdated-copy` to tables would give a counterexample, but only with `inputs: 3`, and needs the interpreter, the kernel and the solver.
- **Wrong guess.** Every condition of a write with two literals counted at first, which flagged a handler that chooses the literal by a field. Only the `if` between the two writes counts.
- **Cost.** Two operations of the generated company (seed 1) get the hazard. A copy whose key lacks a part of its source's is not covered.
- **Test.** `tests/bugs/races/stale_projection`.
