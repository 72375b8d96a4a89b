"""`retrycheck conform`: compare a model with the schema, the API documents and the traces."""

import argparse
from pathlib import Path

from retrycheck.cli.destinations import (
    find_repository_path,
    get_format,
    protect_sources,
    write_blocks,
)
from retrycheck.cli.exits import CommandError, ExitCode
from retrycheck.cli.options import add_model_argument, read_source
from retrycheck.cli.sources import add_source_arguments, get_source_paths, report_input_errors
from retrycheck.conformance.bindings import read_bindings
from retrycheck.conformance.declarations import read_declared_model
from retrycheck.conformance.documents import format_path
from retrycheck.conformance.rendering import RENDERERS, format_summary, relocate_findings
from retrycheck.model.errors import InvalidModelError
from retrycheck.model.linking.memo import pause_garbage_collection
from retrycheck.schema.locations import Location

_EPILOG = """
It needs the extra `retrycheck[conform]`. Without `--service`, the sources must cover every service
of the model. See docs/conformance.md.

SQL files are applied in the order given, without a database, and names are compared without case. A
directory is read at any depth, in the order of Flyway's versions from its last baseline, or else by
name, with numbers in numeric order. Undo migrations are skipped: `U1__x.sql`, `x.down.sql`, and the
down sections of goose, sql-migrate and dbmate. A file that a tool may omit, or whose order is
unknown, is unverified. For Alembic, pass the output of `alembic upgrade head --sql`.

AsyncAPI payloads can be JSON Schema or Avro. `$ref` resolves local files, and a URL is an error.
Traces can be plain, or compressed with zstd or gzip.
"""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.epilog = _EPILOG
    add_model_argument(parser)
    add_source_arguments(parser, ("sql", "asyncapi", "traces"))
    parser.add_argument("--service", metavar="NAME", help="compare only this service of the model")
    parser.add_argument(
        "--format",
        choices=RENDERERS,
        help="the format of the report (default: by the suffix of --output, or text)",
    )
    parser.add_argument("--output", type=Path, metavar="FILE", help="write the report to FILE")
    parser.set_defaults(model_root=None)


def run_command(arguments: argparse.Namespace) -> int:
    paths, source = get_source_paths(arguments), read_source(arguments.models)
    protect_sources(arguments, [source])
    inputs = [path for group in (*paths.values(), [arguments.bindings]) for path in group if path]
    if arguments.output and arguments.output.resolve() in map(Path.resolve, inputs):
        raise CommandError(
            f"--output {arguments.output} would overwrite a source", ExitCode.INVALID
        )
    with report_input_errors(arguments), pause_garbage_collection():
        from retrycheck.conformance.comparison import Sources, compare_sources

        try:
            model = read_declared_model(source)
        except InvalidModelError as error:
            raise CommandError(str(error), ExitCode.INVALID) from error
        bindings = read_bindings(arguments.bindings)
        comparison = compare_sources(model, Sources(**paths), bindings, arguments.service)
    exit_code = ExitCode.UNKNOWN if comparison.count_findings("unverified") else ExitCode.PROVEN
    exit_code = ExitCode.DISPROVEN if comparison.count_findings("mismatch") else exit_code
    if get_format(arguments) in ("github", "sarif"):
        default = Location(format_path(source.root / next(iter(source.files), "")), 1, 1)
        comparison = relocate_findings(
            comparison, lambda path: format_path(find_repository_path(path)), default
        )
    report = RENDERERS.get(get_format(arguments), RENDERERS["text"])(comparison)
    write_blocks(arguments, [f"{report}\n".encode()], format_summary(comparison), exit_code)
    return exit_code
