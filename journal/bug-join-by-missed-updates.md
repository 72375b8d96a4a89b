# Two transactions each missed the other's row

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** Each side of a join inserts its row and updates the other's. Both updates miss, nobody ships, and all was proven.
- **Cause.** A search follows only what a `read` has seen, and the hazard for misses knew only work that a miss causes, not work that it skips.
- **Fix.** `iter_hidden_writes` pairs such a miss with each write that is not committed by then.
- **Wrong guess.** Any rival that relies on the written cell counted at first, which made `capacity.reserve` of examples/freight unknown. The rival's change must not depend on that cell, and work on the same target must.
- **Test.** `tests/bugs/races/join_by_missed_updates`.
