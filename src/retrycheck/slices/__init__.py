"""Slices, their tasks and their results."""
