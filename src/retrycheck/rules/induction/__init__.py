"""The rule for invariants: an induction on the commits, decided by an SMT solver."""
