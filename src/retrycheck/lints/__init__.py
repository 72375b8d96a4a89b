"""Faults between operations that their steps show, and that no slice holds."""
