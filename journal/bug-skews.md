# Races on two rows without a conflicting write

- **Found by.** Two independent tests of the verdicts, by models.
- **Symptom.** A statement added two balances from either side of a transfer. A shipment was inserted from an old status or address, while the change missed the new row. A parked payment was never drained. All were proven.
- **Cause.** A violation needs a matched write to a cell on which the other input relies. The reader of a skew writes no such cell, and an update that misses relies on nothing.
- **Fix.** `plan/hazards/skews.py` finds both from the steps, and gives unknown.
- **Options.** A change of the definition would give counterexamples, but needs all four layers, and was not built. Ignoring locks whose key cannot be related to the rows made `perform_reimbursement_fix` unknown, so a common lock covers rows whose key was read.
- **A regression.** An independent test of the fix, by a model, found that double-checked locking, a conditional claim and optimistic locking were unknown, since each read was judged alone. The last test of the cell is now the one that counts.
- **Test.** `tests/bugs/races/read_skew`, `ignored_miss_write_skew`.
