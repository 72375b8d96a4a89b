"""Checks an edit while it and its base both run. docs/rollouts.md has the definition."""
