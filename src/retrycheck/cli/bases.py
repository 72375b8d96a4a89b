"""The arguments of `--base`."""

import argparse
import contextlib
import os
import re
import sys
from pathlib import Path
from typing import NamedTuple

from retrycheck.cli.destinations import protect_sources
from retrycheck.cli.exits import CommandError, ExitCode
from retrycheck.client.names import is_run_id
from retrycheck.files import ModelFilesError, NoModelFileError, convert_to_utf8
from retrycheck.paths import ModelSource, read_model_source

_START_OF_REPORT = b'{"format":1,"model_hash":'
_MEMBER_OF_REPORT = re.compile(rb'\s*\{.*?"(model_hash|checker_version)"\s*:', re.DOTALL)
_MISSING_BASE_HINT = (
    "--base takes a model or a JSON report, or with `submit` a run. For a git revision, run "
    "`git worktree add --detach ../base REVISION`, and name the model in ../base"
)


class Base(NamedTuple):
    """At most one member is set. `error` says why the files of a model cannot be a base."""

    source: ModelSource | None = None
    report_json: bytes | None = None
    run_id: str | None = None
    error: Exception | None = None


def read_base(arguments: argparse.Namespace, *, accepts_run: bool) -> Base:
    values: list[str] = arguments.base
    if not values:
        return Base()
    if accepts_run and len(values) == 1 and is_run_id(values[0]):
        return Base(run_id=values[0])
    if missing := [value for value in values if not os.path.exists(value)]:
        message = f"cannot read {missing[0]}: No such file or directory"
        raise CommandError(f"{message}\n  hint: {_MISSING_BASE_HINT}", ExitCode.INVALID)
    paths = list(map(Path, values))
    if len(paths) == 1 and not paths[0].is_dir():
        # A report may exceed the limits of a model file, and a pipe can be read only once.
        source = ModelSource(paths[0].parent, {paths[0].name: _read_file(paths[0])})
        if _is_report(paths[0], content := convert_to_utf8(source.files[paths[0].name])):
            protect_sources(arguments, [source])
            return Base(report_json=content)
        if not paths[0].is_file():
            return Base(source=source)
    try:
        source = read_model_source(paths)
    except ModelFilesError as error:
        if isinstance(error.__cause__, OSError):
            raise CommandError(f"the base is unreadable: {error}", ExitCode.INVALID) from error
        if len(paths) > 1 or not isinstance(error, NoModelFileError):
            return Base(error=error)
        print(f"The base has no model, so every finding counts: {error}", file=sys.stderr)
        return Base()
    protect_sources(arguments, [source])
    return Base(source=source)


def _read_file(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise CommandError(f"cannot read {path}: {error.strerror}", ExitCode.INVALID) from error


def _is_report(path: Path, content: bytes) -> bool:
    """Damage must not make a report pass for an invalid model, so its start is enough."""
    import msgspec

    # No valid model has this key.
    header_type = msgspec.defstruct("Header", [("model_hash", object, None)])
    with contextlib.suppress(ValueError, RecursionError):
        return msgspec.json.decode(content, type=header_type) != header_type()
    if not content.strip():
        # A failed `retrycheck report > base.json` leaves such a file.
        return path.suffix.lower() == ".json"
    compact = b"".join(content.split())
    # With `2>&1`, lines of standard error precede the report.
    has_start = _START_OF_REPORT.startswith(compact) or _START_OF_REPORT in compact
    return has_start or bool(_MEMBER_OF_REPORT.match(content))
