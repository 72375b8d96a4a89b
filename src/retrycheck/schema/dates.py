"""Dates are in UTC, and written as YYYY-MM-DD, so that they sort as text."""

import time


def format_date(timestamp: float) -> str:
    return time.strftime("%Y-%m-%d", time.gmtime(timestamp))


def get_current_date() -> str:
    return format_date(time.time())


def is_extended(old_expiry: str, new_expiry: str) -> bool:
    """An empty date stands for no expiry."""
    return bool(old_expiry) and (not new_expiry or new_expiry > old_expiry)
