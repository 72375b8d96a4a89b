"""Runtime facts, addressed by their path below `runtime`."""

from retrycheck.schema.values import Record

# (section, name, attribute), such as ("pools", "workers", "concurrency").
FactPath = tuple[str, str, str]


class KeyFields(Record, frozen=True, omit_defaults=True):
    """The value `{key: fields}` of `routing` and of a topic's `ordering`.

    With `is_per_operation`, the inputs of two operations need not share a member for equal keys.
    """

    key: tuple[str, ...]
    is_per_operation: bool = False


FactValue = str | int | KeyFields


class Fact(Record, frozen=True):
    """A runtime fact. `path` is below `runtime`, such as `["pools", "workers", "concurrency"]`."""

    path: FactPath
    value: FactValue


def format_fact_path(path: FactPath) -> str:
    return ".".join(("runtime", *path))
