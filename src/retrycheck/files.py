"""Read model files from disk. The submit client imports this, so it imports nothing heavy."""

import json
import os
import stat
from collections.abc import Iterator

MODEL_FILE_SUFFIXES = (".yaml", ".yml", ".json")
MAX_FILE_COUNT = 100_000
MAX_FILE_BYTES = 64 * 2**20
MAX_MODEL_BYTES = 128 * 2**20


class ModelFilesError(Exception):
    """The files of a model cannot be read. The message names the path and the cause."""


class NoModelFileError(ModelFilesError):
    """A directory has no file with a suffix of a model."""


def read_model_files(path: str | os.PathLike[str]) -> dict[str, bytes]:
    """Return the contents of the model at `path`, by relative name with `/` separators.

    A file is read whatever its suffix. In a directory, every file with a suffix in
    `MODEL_FILE_SUFFIXES` is read, at any depth. Names that start with a dot are skipped.
    """
    root = os.fspath(path)
    try:
        if stat.S_ISDIR(os.stat(root).st_mode):
            files = _read_files(_iter_directory(root, "", {}))
        else:
            files = _read_files(iter([(os.path.basename(root), root)]))
    except OSError as error:
        raise ModelFilesError(f"cannot read {error.filename or root}: {error.strerror}") from error
    if not files:
        raise NoModelFileError(f"{root} contains no .yaml, .yml or .json file")
    return dict(sorted(files.items()))


def _iter_directory(
    directory: str, prefix: str, visited: dict[tuple[int, int], str]
) -> Iterator[tuple[str, str]]:
    """Yield the relative name and the path of each model file below `directory`."""
    status = os.stat(directory)
    first_path = visited.setdefault((status.st_dev, status.st_ino), directory)
    if first_path != directory:
        raise ModelFilesError(
            f"{directory} and {first_path} are the same directory; "
            "remove the symbolic link that loops or repeats it"
        )
    with os.scandir(directory) as iterator:
        entries = [entry for entry in iterator if not entry.name.startswith(".")]
    for entry in entries:
        if entry.is_dir():
            yield from _iter_directory(entry.path, f"{prefix}{entry.name}/", visited)
        elif entry.name.lower().endswith(MODEL_FILE_SUFFIXES):
            if not entry.is_file():
                raise ModelFilesError(f"{entry.path} is a broken link or not a regular file")
            yield prefix + entry.name, entry.path
        elif entry.is_symlink() and not os.path.exists(entry.path):
            raise ModelFilesError(
                f"{entry.path} is a broken link, which may stand for a directory of the model; "
                "restore its target or remove it"
            )


def _read_files(paths: Iterator[tuple[str, str]]) -> dict[str, bytes]:
    files: dict[str, bytes] = {}
    total_bytes = 0
    for name, path in paths:
        if name.encode(errors="replace").decode() != name:
            raise ModelFilesError(f"the file name {path!r} is not UTF-8; rename the file")
        files[name] = _read_file(path)
        total_bytes += len(files[name])
        if len(files) > MAX_FILE_COUNT or total_bytes > MAX_MODEL_BYTES:
            raise ModelFilesError(
                f"at {path}, the model exceeds the limit of {MAX_FILE_COUNT:,} files "
                f"or {MAX_MODEL_BYTES:,} bytes"
            )
    return files


def _read_file(path: str) -> bytes:
    """Read at most `MAX_FILE_BYTES`, in chunks because a pipe reports no size."""
    chunks = []
    size = 0
    # A file object makes twice as many system calls, for each of a thousand files.
    descriptor = os.open(path, os.O_RDONLY)
    try:
        while chunk := os.read(descriptor, 2**16):
            chunks.append(chunk)
            size += len(chunk)
            if size > MAX_FILE_BYTES:
                raise ModelFilesError(f"{path} exceeds the limit of {MAX_FILE_BYTES:,} bytes")
    finally:
        os.close(descriptor)
    return b"".join(chunks)


def convert_to_utf8(content: bytes) -> bytes:
    """Return JSON `content` without the byte order mark or the UTF-16 that a shell may add."""
    encoding = json.detect_encoding(content)
    return content if encoding == "utf-8" else content.decode(encoding, "replace").encode()
