"""Lists each new `renamed_from`, which the check of a rollout trusts."""

from collections.abc import Iterable, Iterator

from retrycheck.report.comparison.renames import Renames
from retrycheck.report.reading import LazyReport
from retrycheck.schema.changes import Change
from retrycheck.schema.requirements import get_service_name

_RETAINED_STATE = {"external": "idempotency keys", "table": "rows"}


def iter_declared_renames(
    base: LazyReport, report: LazyReport, renames: Renames, keys: Iterable[str]
) -> Iterator[Change]:
    """`keys` includes those of the declarations of `report` that differ from `base`."""
    for key in keys:
        kind = key.partition(" ")[0]
        declaration = report.get_declaration(key) if kind in _RETAINED_STATE else None
        if declaration is None or declaration.members.get("role") == "index":
            continue
        source = str(declaration.members.get("renamed_from", ""))
        if source and _is_new_rename(base, report, renames, key, source):
            cause = (
                f"`renamed_from: {source}` is new, so the rollout trusts that the "
                f"{_RETAINED_STATE[kind]} of {source} are kept"
            )
            yield Change(key, "declared", False, None, None, (cause,), declaration.location)


def is_declared_rename(change: Change) -> bool:
    return change.kind == "declared" and change.id.partition(" ")[0] in _RETAINED_STATE


def _is_new_rename(
    base: LazyReport, report: LazyReport, renames: Renames, key: str, source: str
) -> bool:
    """Return `False` if `renamed_from: source` on `key` has no effect, or if `base` has it."""
    kind, _, name = key.partition(" ")
    service_name = get_service_name(name) if kind == "table" else ""
    is_moved = kind == "table" and "." in source
    if not is_moved and (kind == "external" or base.get_service(service_name) is not None):
        source_key = f"table {service_name}.{source}" if service_name else f"external {source}"
        return base.declares(source_key) and not (base.declares(key) or report.declares(source_key))
    # A table of a renamed service keeps its local name.
    old_key = key if base.declares(key) else renames.predecessors.get(key, key)
    old = base.get_declaration(old_key)
    has_same_name = old_key.partition(".")[2] == key.partition(".")[2]
    return not (old and has_same_name and old.members.get("renamed_from") == source)
