# A guard that the operation itself resets

- **Found by** an independent test of the scenarios, by a model.
- **Symptom.** Charge, cancel and reopen in one handler was proven idempotent. As three operations it was disproven.
- **Cause.** The analysis of resets skipped each write of the checked operation, and every slice without peers.
- **Fix.** Other inputs of the operation count as peers, unless its identity is part of the row's key. These sequences are searched after the ordinary proof, with one attempt at a time, since a list of one operation has the most interleavings.
- **Cost.** A cycle of four states on rows with any key took 13 s of CPU. Steps behind an inbox need no such sequence. One wide handler of the generated company took 2 s with redeliveries alone, and had no result after 20 s with retries, so the two are searched apart, and under a tenth of the solver's usual limit.
- **Test.** `tests/bugs/scenarios/guard_reset_by_own_operation`.
