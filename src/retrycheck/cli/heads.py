"""The head of a project, for `check --project`. The last download is kept in the cache."""

import argparse
import contextlib
from pathlib import Path
from typing import NamedTuple

import msgspec
import zstandard

from retrycheck.cli.connection import create_client, open_transport
from retrycheck.client.errors import ConfigurationError, RefusalError, ServiceError
from retrycheck.client.names import get_component_prefix
from retrycheck.local.cache import create_cache_directory, read_cached_file, write_cached_file
from retrycheck.paths import ModelSource
from retrycheck.report.settings import describe_pending_components
from retrycheck.schema.values import compute_digest

# With a cached head, a server that does not answer is given up on after this time.
_RETRY_SECONDS = 2.0


class ProjectModels(NamedTuple):
    """`edit` is the head with the local files of the component. `head` may have no file."""

    edit: ModelSource
    head: ModelSource
    notices: list[str]


class _Head(msgspec.Struct):
    run_id: str | None
    version: int
    files: dict[str, bytes]


def build_project_models(arguments: argparse.Namespace, source: ModelSource) -> ProjectModels:
    head, notices = _fetch_head(arguments)
    prefix = get_component_prefix(arguments.component)
    files = {name: content for name, content in head.files.items() if not name.startswith(prefix)}
    files |= {prefix + name: content for name, content in source.files.items()}
    # The root selects the snapshots of the cache, which those of the files alone must not replace.
    root = source.root / arguments.project
    return ProjectModels(
        ModelSource(root, dict(sorted(files.items()))), ModelSource(root, head.files), notices
    )


def _fetch_head(arguments: argparse.Namespace) -> tuple[_Head, list[str]]:
    name, path = arguments.project, None
    if not arguments.no_cache:
        path = create_cache_directory() / "heads" / compute_digest((arguments.server, name)).hex()
    head = _read_head(path) if path else None
    if head is not None and arguments.retry_seconds is None:
        arguments = argparse.Namespace(**vars(arguments) | {"retry_seconds": _RETRY_SECONDS})
    with open_transport(arguments) as transport:
        client = create_client(transport)
        try:
            project = client.get_project(name)
        except ServiceError as error:
            if head is None or isinstance(error, ConfigurationError | RefusalError):
                raise
            return head, [f"using the cached version {head.version} of {name}: {error}"]
        if head is None or head.run_id != project.run:
            files = client.get_files(project.run) if project.run else {}
            head = _Head(project.run, project.version, dict(sorted(files.items())))
            if path is not None:
                compressor = zstandard.ZstdCompressor(write_checksum=True)
                write_cached_file(path, compressor.compress(msgspec.msgpack.encode(head)))
    pending = [c.name for c in project.components if c.error and c.name != arguments.component]
    notices = [describe_pending_components(name, pending)] if pending else []
    notices += [f"{name} has a policy, which only `submit` applies"] if project.policy else []
    return head, notices


def _read_head(path: Path) -> _Head | None:
    """Return `None` if the file is absent or damaged."""
    with contextlib.suppress(zstandard.ZstdError, msgspec.DecodeError):
        return msgspec.msgpack.decode(zstandard.decompress(read_cached_file(path)), type=_Head)
    return None
