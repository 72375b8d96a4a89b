"""Where a report goes, in which format, and how it names the model's files."""

import argparse
import contextlib
import os
import sys
from collections.abc import Iterable
from pathlib import Path

from retrycheck.cli.exits import CommandError, ExitCode, discard_standard_output
from retrycheck.files import MODEL_FILE_SUFFIXES
from retrycheck.paths import ModelSource, find_model_root

FORMATS = ("text", "json", "sarif", "junit", "github", "markdown", "html")
_FORMATS_BY_SUFFIX = {
    ".json": "json",
    ".sarif": "sarif",
    ".xml": "junit",
    ".md": "markdown",
    ".html": "html",
}


def add_output_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--format",
        choices=FORMATS,
        help="the format of the report (default: by the suffix of --output, or text)",
    )
    parser.add_argument("--output", type=Path, metavar="FILE", help="write the report to FILE")
    parser.add_argument(
        "--verbose", action="store_true", help="explain every finding of a large text report"
    )
    parser.add_argument(
        "--model-root",
        type=Path,
        metavar="DIR",
        help="the directory of the model's files, for the paths in the report (default: of MODEL)",
    )
    parser.add_argument(
        "--allow-weakened",
        action="store_true",
        help="list weakenings against the base, but do not let them set the exit code",
    )


def get_format(arguments: argparse.Namespace) -> str:
    suffix = "" if arguments.output is None else arguments.output.suffix.lower()
    return str(arguments.format or _FORMATS_BY_SUFFIX.get(suffix, "text"))


def get_model_root(arguments: argparse.Namespace) -> str:
    """Return the prefix of file names: as typed for text, and otherwise from the repository."""
    root: Path | None = arguments.model_root
    if root is None and (paths := getattr(arguments, "models", None)):
        root = find_model_root(paths)
    if root is None:
        return ""
    if get_format(arguments) != "text":
        root = find_repository_path(root)
    # A directory name need not be valid UTF-8, and every format has to be.
    return "" if root == Path() else root.as_posix().encode(errors="replace").decode()


def find_repository_path(path: Path) -> Path:
    """Return `path` relative to its git repository, or else to the working directory."""
    path = path.resolve()
    repositories = (each for each in (path, *path.parents) if os.path.exists(each / ".git"))
    return Path(os.path.relpath(path, next(repositories, Path.cwd())))


def protect_sources(arguments: argparse.Namespace, sources: Iterable[ModelSource]) -> None:
    """Raise `CommandError` if `--output` is a file of a model, under whatever name."""
    output: Path | None = arguments.output
    if output is None or not os.path.isfile(output):
        return
    size = os.path.getsize(output)
    paths = (s.root / name for s in sources for name, file in s.files.items() if len(file) == size)
    # `report` reads no model, and no format is YAML.
    is_yaml = output.suffix.lower() in set(MODEL_FILE_SUFFIXES) - set(_FORMATS_BY_SUFFIX)
    if (is_yaml and _is_below(output, arguments.model_root)) or any(
        _is_same_file(output, path) for path in paths
    ):
        message = f"--output {output} would overwrite a file of the model or of the base"
        hint = "write the report outside the model's directory"
        raise CommandError(f"{message}\n  hint: {hint}", ExitCode.INVALID)


def write_blocks(
    arguments: argparse.Namespace, blocks: Iterable[bytes], summary: str, exit_code: ExitCode
) -> None:
    """`exit_code` is that of the report, which a reader that stops early does not change."""
    path: Path | None = arguments.output
    try:
        with path.open("wb") if path else contextlib.nullcontext(sys.stdout.buffer) as file:
            file.writelines(blocks)
            file.flush()
    except OSError as error:
        if path is not None:
            message = f"cannot write --output {path}: {error.strerror}\n{summary}"
            raise CommandError(message, ExitCode.INVALID) from error
        discard_standard_output()
        code = exit_code if isinstance(error, BrokenPipeError) else ExitCode.INVALID
        message = f"cannot write the whole report to standard output: {error.strerror}"
        raise CommandError(message, code) from error
    if path is not None:
        print(f"{summary}. Wrote {path}", file=sys.stderr)


def _is_same_file(left: Path, right: Path) -> bool:
    with contextlib.suppress(OSError):
        return left.samefile(right)
    return False


def _is_below(path: Path, directory: Path | None) -> bool:
    return directory is not None and path.resolve().is_relative_to(directory.resolve())
