"""Lints that ask for the intent of steps which are correct in one design and faulty in another."""
