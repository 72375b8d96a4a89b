"""What the lowering of a construct, or the default of an outside system, hides from a check."""
