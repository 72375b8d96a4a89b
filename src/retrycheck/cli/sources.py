"""What `conform` and `import` share: the options for sources, and the optional library."""

import argparse
import contextlib
import importlib.util
from collections.abc import Iterator
from pathlib import Path

from retrycheck.cli.exits import CommandError, ExitCode
from retrycheck.conformance.findings import InputError

_OPTIONS = {
    "sql": ("PATH", "SQL schemas, or directories of migrations, for PostgreSQL or MySQL"),
    "asyncapi": ("FILE", "AsyncAPI 2 or 3 documents"),
    "openapi": ("FILE", "OpenAPI documents"),
    "traces": ("FILE", "OpenTelemetry traces, as OTLP JSON"),
}


def add_source_arguments(parser: argparse.ArgumentParser, names: tuple[str, ...]) -> None:
    for name in names:
        metavar, summary = _OPTIONS[name]
        parser.add_argument(
            f"--{name}", type=Path, nargs="+", action="extend", metavar=metavar, help=summary
        )
    parser.add_argument(
        "--bindings", type=Path, metavar="FILE", help="maps the model's names to the sources'"
    )


def get_source_paths(arguments: argparse.Namespace) -> dict[str, list[Path]]:
    names = [name for name in _OPTIONS if name in arguments]
    paths = {name: getattr(arguments, name) for name in names if getattr(arguments, name)}
    if not paths:
        options = ", ".join(f"--{name}" for name in names)
        message = f"`{arguments.command_name}` needs at least one of {options}"
        raise CommandError(message, ExitCode.INVALID)
    return paths


@contextlib.contextmanager
def report_input_errors(arguments: argparse.Namespace) -> Iterator[None]:
    if importlib.util.find_spec("sqlglot") is None:
        message = f"`{arguments.command_name}` needs the package sqlglot, which is not installed"
        hint = "install retrycheck with its extra, as in `pip install 'retrycheck[conform]'`"
        raise CommandError(f"{message}\n  hint: {hint}", ExitCode.INVALID)
    try:
        yield
    except InputError as error:
        raise CommandError(str(error), ExitCode.INVALID) from error
