"""`retrycheck runs`: list runs, the newest first."""

import argparse
import sys

import msgspec

from retrycheck.cli.connection import add_connection_arguments, open_client
from retrycheck.cli.numbers import create_number_parser
from retrycheck.cli.projects import add_project_arguments, get_labels
from retrycheck.cli.tables import format_table, format_time
from retrycheck.client.limits import DEFAULT_LISTED_RUN_COUNT
from retrycheck.client.protocol import RunStatus, describe_gate

_HEADINGS = ("RUN", "STATE", "GATE", "SUBMITTED", "SUBMITTER", "COMPONENT", "LABELS")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_project_arguments(parser)
    parser.add_argument(
        "--limit",
        type=create_number_parser(int, minimum=1),
        default=DEFAULT_LISTED_RUN_COUNT,
        metavar="N",
        help="the number of runs to list (default: %(default)s)",
    )
    parser.add_argument(
        "--format", choices=("text", "json"), default="text", help="default: %(default)s"
    )
    add_connection_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    limit, labels = arguments.limit, get_labels(arguments)
    with open_client(arguments) as client:
        runs = list(
            client.iter_runs(
                limit + 1, arguments.project, arguments.component, labels, has_gate=True
            )
        )
    if arguments.format == "json":
        sys.stdout.buffer.write(msgspec.json.encode(runs[:limit]) + b"\n")
    elif runs:
        print(format_table(_HEADINGS, map(_format_row, runs[:limit])))
    if not runs or len(runs) > limit:
        print("older runs exist; raise --limit" if runs else "no run matches", file=sys.stderr)
    return 0


def _format_row(run: RunStatus) -> tuple[str, ...]:
    component = "-" if run.project is None else f"{run.project}/{run.component or '*'}"
    return (
        run.id,
        "cancelled" if run.is_cancelled else run.state,
        describe_gate(run.gate, run.is_weakened) if run.gate else "-",
        format_time(run.submitted_at),
        run.submitter,
        f"{component} (published)" if run.is_publication else component,
        " ".join(f"{key}={value}" for key, value in sorted(run.labels.items())),
    )
