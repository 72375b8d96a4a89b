"""The incremental planner and the dependency fixpoint."""
