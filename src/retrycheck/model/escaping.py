"""Makes a user's text safe to print on one line."""

import re

import msgspec

_PLAIN_NAME = re.compile(r"(?!(true|false|null|yes|no|on|off)\Z)[a-z_][\w.-]*", re.IGNORECASE)


def escape_controls(text: str) -> str:
    """Replace control, formatting and line-breaking characters with Python's escape sequences."""
    if text.isprintable():
        return text
    return "".join(c if c.isprintable() else c.encode("unicode_escape").decode() for c in text)


def quote_name(name: str) -> str:
    """Return `name` as a YAML scalar."""
    return name if _PLAIN_NAME.fullmatch(name) else msgspec.json.encode(name).decode()
