"""A lazy SMT solver: a SAT solver, and theories that refute its models with lemmas."""
