# A write passed for a claim, and an email for a refund

- **Found by** an independent test of the fix for deferred writes, by a model.
- **Symptom.** A double charge and an overdraft were proven.
- **Cause.** Every write that could run with the send was taken to run, every increment reserved its cell, and every call after a miss undid all work.
- **Fix.** A claim has no condition that the send lacks. A reservation does not cover a later increment in the same direction by another field. A miss undoes only work on a target that it reaches again, or all with `compensates`.
- **Wrong guess.** Counting every later increment in the same direction, and only unconditional writes against write skew, made 31 more operations of the generated company unknown, mostly for version columns.
- **Cost.** A refund through an external of its own, in another operation, is unknown. Model it as a call of the same external.
- **Test.** `tests/bugs/races/deferred_write_false_claim`.
