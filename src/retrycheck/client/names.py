"""The digests, identifiers and names of the HTTP API."""

import hashlib
import os
import re

from retrycheck.client.limits import MAX_LABEL_VALUE_LENGTH, MAX_NAME_LENGTH


def compute_hex_digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def generate_run_id() -> str:
    return f"run-{os.urandom(12).hex()}"


def is_run_id(text: str) -> bool:
    return re.fullmatch("run-[0-9a-f]{24}", text) is not None


def check_name(subject: str, name: str) -> None:
    """Raise `ValueError` unless `name` is valid for a project, a component or a label's key."""
    if len(name) > MAX_NAME_LENGTH or not re.fullmatch("[A-Za-z0-9][A-Za-z0-9._-]*", name):
        raise ValueError(
            f"the {subject} {name[: MAX_NAME_LENGTH + 1]!r} must have 1 to {MAX_NAME_LENGTH} "
            "ASCII letters, digits, '.', '_' or '-', and start with a letter or a digit"
        )


def check_label(key: str, value: str) -> None:
    check_name("label key", key)
    if len(value) > MAX_LABEL_VALUE_LENGTH or not value.isprintable():
        raise ValueError(
            f"the label {key!r} must have at most {MAX_LABEL_VALUE_LENGTH} printable characters"
        )


def get_component_prefix(component: str) -> str:
    """Return what precedes the names of the files of `component` in the model of its project."""
    return f"{component}/"
