"""Writes a file so that a crash leaves either its old content or all of the new."""

import contextlib
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import IO


@contextlib.contextmanager
def replace_file(path: Path, must_be_new: bool = False) -> Iterator[IO[bytes]]:
    """Yield a file, readable only by its owner, that replaces `path` if the block succeeds.

    With `must_be_new`, raise `FileExistsError` if `path` exists at the end of the block.
    """
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with os.fdopen(descriptor, "wb") as file:
            yield file
            file.flush()
            os.fsync(descriptor)
        if must_be_new:
            # Not every file system has hard links.
            path.touch(mode=0o600, exist_ok=False)
        os.replace(temporary_name, path)
    finally:
        Path(temporary_name).unlink(missing_ok=True)
    sync_path(path.parent)


def adopt_owner(path: Path | int, model_path: Path) -> None:
    """Give a file that root has created to the owner of `model_path`, as SQLite does."""
    if os.geteuid() == 0:
        status = model_path.stat()
        os.chown(path, status.st_uid, status.st_gid)


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
