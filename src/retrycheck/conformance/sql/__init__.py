"""SQL schemas and migrations."""
