"""`retrycheck submit`: check a model on the shared service.

A gate that the server renders does not import msgspec. The modules that this one imports at its
start do so only within functions.
"""

import argparse
import time
from collections.abc import Mapping

from retrycheck.cli.bases import Base, read_base
from retrycheck.cli.connection import (
    add_connection_arguments,
    announce_run,
    open_transport,
)
from retrycheck.cli.destinations import add_output_arguments, protect_sources
from retrycheck.cli.exits import CommandError, ExitCode
from retrycheck.cli.options import (
    add_deadline_argument,
    add_run_arguments,
    get_option_members,
    read_source,
)
from retrycheck.cli.output import ReportWriter
from retrycheck.cli.projects import add_project_arguments, get_labels
from retrycheck.client.connection import Response
from retrycheck.client.errors import RefusalError
from retrycheck.client.limits import DEFAULT_DEADLINE_SECONDS
from retrycheck.client.names import is_run_id
from retrycheck.client.runs import read_run
from retrycheck.client.uploads import RUNS_PATH, FileSender

_EPILOG = """
The client starts with a random server, and moves to the next when one fails, refuses or is silent
for 6 s. It waits for the base, the comparison and the download until the deadline, and for at least
10 s after the run has ended. It then exits with 4, and prints the `report` command that waits
longer. After Ctrl-C, the run continues.

For a large model, prefer the formats text, markdown and github, which the server renders. json,
junit, html, and a base that is a JSON file, need the whole report.

With `--project` and `--component`, MODEL replaces that component in the head of the project, and
the head is the base. The project must have had a publication. With `--no-wait`, `--base` must be a
run.
"""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.epilog = _EPILOG
    add_run_arguments(parser)
    add_project_arguments(parser)
    add_output_arguments(parser)
    add_connection_arguments(parser)
    add_deadline_argument(parser, DEFAULT_DEADLINE_SECONDS)
    parser.add_argument(
        "--no-wait", action="store_true", help="print the run's identifier once the run is saved"
    )


def run_command(arguments: argparse.Namespace) -> int:
    start_time = time.monotonic()
    _check_arguments(arguments)
    source, labels = read_source(arguments.models), get_labels(arguments)
    protect_sources(arguments, [source])
    base = read_base(arguments, accepts_run=True)
    members = {
        "options": get_option_members(arguments),
        "deadline_seconds": arguments.deadline,
        "project": arguments.project,
        "component": arguments.component,
    }
    with open_transport(arguments) as transport:
        sender, base_id = FileSender(transport), base.run_id
        if base.source is not None:
            base_id = read_run(sender.send_files(RUNS_PATH, members, base.source.files)).id
        members |= {"labels": labels, "base": None if arguments.project else base_id}
        run = read_run(_submit_files(sender, members, source.files))
        if arguments.no_wait:
            print(run.id)
            return 0

        writer = ReportWriter(arguments, arguments.component, start_time + arguments.deadline)
        base_id = base_id if arguments.base else run.base
        if base.error is not None:
            writer.note_invalid_base(" ".join(arguments.base), base.error)
        elif run.has_policy and arguments.base and base == Base():
            writer.note_invalid_base(" ".join(arguments.base), "it has no model")
        if base_id is None or base_id != run.base:
            writer.note_missing_base_model()
        with announce_run(transport, "submitted", run.id, base_id, arguments.allow_weakened):
            writer.note_project(transport, run)
            return writer.write_run_report(transport, run.id, base_id, base.report_json)


def _submit_files(
    sender: FileSender, members: Mapping[str, object], files: Mapping[str, bytes]
) -> Response:
    try:
        return sender.send_files(RUNS_PATH, members, files)
    except RefusalError as error:
        if "unknown field `base`" not in error.reply.message:
            raise
    # During an upgrade, a server can lack `base`. The comparison does not need that member.
    return sender.send_files(RUNS_PATH, {**members, "base": None}, files)


def _check_arguments(arguments: argparse.Namespace) -> None:
    if arguments.no_wait and (
        arguments.output is not None or not all(map(is_run_id, arguments.base))
    ):
        message = "--no-wait writes no report; it takes no --output, and only a run as --base"
        raise CommandError(message, ExitCode.INVALID)
    if (arguments.project is None) != (arguments.component is None):
        raise CommandError("--project and --component need each other", ExitCode.INVALID)
