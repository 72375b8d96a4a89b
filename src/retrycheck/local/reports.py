"""Keeps the reports of `check`, so that unchanged files are neither loaded nor planned."""

from collections.abc import Mapping, Sequence
from pathlib import Path

import zstandard

from retrycheck.checker.version import get_checker_version
from retrycheck.local.cache import read_cached_file, write_cached_file
from retrycheck.schema.options import RunOptions
from retrycheck.schema.values import compute_digest


def get_report_path(
    cache_directory: Path, files: Sequence[Mapping[str, bytes]], options: RunOptions
) -> Path:
    """The name is the digest of every input of a run, so no edit can lead to an old report."""
    digest = compute_digest((get_checker_version(), options, files))
    return cache_directory / "reports" / digest.hex()


def read_report(path: Path) -> bytes | None:
    """Return `None` if the report is absent, truncated or corrupt."""
    decompressor = zstandard.ZstdDecompressor().decompressobj()
    try:
        report_json = decompressor.decompress(read_cached_file(path))
    except zstandard.ZstdError:
        return None
    return report_json if decompressor.eof else None


def write_report(path: Path, report_json: bytes) -> None:
    compressor = zstandard.ZstdCompressor(level=1, write_checksum=True)
    write_cached_file(path, compressor.compress(report_json))
