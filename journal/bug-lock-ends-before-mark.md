# A lock that ends before the mark turned a double refund into a proof

- **Found by** an independent test of the verdicts, by a model.
- **Showed as** a proof for a handler that refunds under a row lock, and marks the order after the commit.
- **Cause.** A call was judged only when it was sent. The lock keeps the rival's write from falling between the read and the call.
- **Fix.** The conditions of earlier work are judged again at each later write: see [the late claim](bug-charge-before-lost-claim.md).
- **Tests.** `tests/bugs/races/lock_ends_before_mark`.
