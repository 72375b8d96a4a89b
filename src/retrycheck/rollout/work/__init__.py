"""Compares the work of each edited operation with that of the base.

No requirement states which work an operation owes, or which tests and locks it needs beyond those
that a proof uses. So an edit that deletes work, or takes a protection from it, can stay proven.
"""
