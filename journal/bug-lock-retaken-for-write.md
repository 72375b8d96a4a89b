# A lock that is released between the charge and its record gave a proof

- **Found by** an independent test of the verdicts, by a model.
- **Showed as** a proof for a design that is disproven without its locks.
- **Cause.** As for [a lock that ends before the mark](bug-lock-ends-before-mark.md): nothing was stale when it was sent, so the ignored miss
  that followed was not reported.
- **Fix.** [The late claim](bug-charge-before-lost-claim.md). It also counts an outbox publish or a write of an earlier transaction.
- **Tests.** `tests/bugs/races/lock_retaken_for_write`.
