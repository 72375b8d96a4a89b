"""Compare a model with the code that it describes, and draft one. No verdict depends on this."""
