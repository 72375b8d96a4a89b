"""Reads the words of a name, for the few patterns that only a name can tell apart."""

import functools
import re

_WORD_BOUNDARY = re.compile(r"[\W_]+|(?<=[a-z\d])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z])")


@functools.lru_cache(maxsize=4096)
def convert_to_snake_case(name: str) -> str:
    """Return `event_id` for `eventId`, `EventID`, `EVENT_ID` and `event-id`."""
    return "_".join(filter(None, _WORD_BOUNDARY.split(name))).lower()


def is_row_version_name(name: str) -> bool:
    return convert_to_snake_case(name).rpartition("_")[2] in ("version", "revision")
