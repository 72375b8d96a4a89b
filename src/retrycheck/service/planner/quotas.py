"""Keeps one component from using up a limit that all components share.

A component may grow to half of what the others leave free, so each later one has room.
"""

from collections.abc import Iterator, Mapping, Sequence

from retrycheck.client.limits import MAX_MANIFEST_BYTES
from retrycheck.client.manifest import encode_page
from retrycheck.files import MAX_FILE_COUNT, MAX_MODEL_BYTES
from retrycheck.model.errors import Diagnostic
from retrycheck.model.syntax.parsing import ParsedFile
from retrycheck.schema.locations import Location

_LIMITS = {
    "files": MAX_FILE_COUNT,
    "bytes": MAX_MODEL_BYTES,
    "bytes of file names and digests": MAX_MANIFEST_BYTES,
}
_HEX_DIGEST = "0" * 64


def exceeds_quota(count: int, head_count: int, other_count: int, limit: int) -> bool:
    """A component has `count` items, and `head_count` in the head. Others have `other_count`."""
    return count > max(head_count, (limit - other_count) // 2)


def iter_exceeded_quotas(
    prefix: str, files: Mapping[str, ParsedFile], head_files: Mapping[str, ParsedFile]
) -> Iterator[Diagnostic]:
    """`files` are those of the whole model, and `head_files` those of the component `prefix`."""
    own = {name: file for name, file in files.items() if name.startswith(prefix)}
    usages = map(_measure_files, (own, head_files, files))
    for (noun, limit), count, head_count, total in zip(_LIMITS.items(), *usages, strict=True):
        if exceeds_quota(count, head_count, total - count, limit):
            message = (
                f"the component has {count:,} {noun}, and this token may use only half of the "
                f"{max(0, limit - total + count):,} that the other components leave free"
            )
            hint = "make it smaller, or publish with a token that has the scope publish:PROJECT/*"
            yield Diagnostic("limit-exceeded", message, hint, Location(min(own), 1, 1))


def _measure_files(files: Mapping[str, ParsedFile]) -> Sequence[int]:
    """Return a count for each of `_LIMITS`."""
    manifest = encode_page([(name, _HEX_DIGEST) for name in files])
    return len(files), sum(file.size for file in files.values()), len(manifest)
