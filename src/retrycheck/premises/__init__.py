"""The checks of a service, and the premises on which their proofs depend."""
