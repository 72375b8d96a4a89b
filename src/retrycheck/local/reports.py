"""Keeps the reports of `check`, so that unchanged files are neither loaded nor planned."""

from collections.abc import Mapping, Sequence
from pathlib import Path

import zstandard

from retrycheck.checker.version import get_checker_version
from retrycheck.local.cache import read_cached_file, write_cached_file
from retrycheck.report.header import decode_header
from retrycheck.schema.dates import get_current_date
from retrycheck.schema.options import RunOptions
from retrycheck.schema.values import compute_digest


def get_report_path(
    cache_directory: Path, files: Sequence[Mapping[str, bytes]], options: RunOptions
) -> Path:
    """The name is the digest of every input of a run, so no edit can lead to an old report."""
    digest = compute_digest((get_checker_version(), options, files))
    return cache_directory / "reports" / digest.hex()


def read_report(path: Path) -> bytes | None:
    """Return `None` if the report is absent, truncated or corrupt, or has another `date`."""
    decompressor = zstandard.ZstdDecompressor().decompressobj()
    try:
        report_json = decompressor.decompress(read_cached_file(path))
    except zstandard.ZstdError:
        return None
    is_current = decompressor.eof and decode_header(report_json).date in (None, get_current_date())
    return report_json if is_current else None


def write_report(path: Path, report_json: bytes) -> None:
    compressor = zstandard.ZstdCompressor(level=1, write_checksum=True)
    write_cached_file(path, compressor.compress(report_json))
