"""`retrycheck report`: print the report of a run, waiting for it if necessary."""

import argparse

from retrycheck.cli.connection import add_connection_arguments, open_transport
from retrycheck.cli.destinations import add_output_arguments, protect_sources
from retrycheck.cli.output import ReportWriter
from retrycheck.client.runs import get_run


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("run_id", metavar="RUN_ID", help="as `submit` or `runs` prints it")
    bases = parser.add_mutually_exclusive_group()
    bases.add_argument(
        "--base",
        metavar="RUN_ID",
        help="report, and exit by, what changed against this run "
        "(default for a run of a project: that of the head before it)",
    )
    bases.add_argument(
        "--no-base",
        action="store_true",
        help="report all of a run of a project; under a policy, a submission then does not pass",
    )
    add_output_arguments(parser)
    add_connection_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    protect_sources(arguments, [])
    with open_transport(arguments) as transport:
        run, base_id = get_run(transport, arguments.run_id), arguments.base
        if base_id is None and run.project is not None and not arguments.no_base:
            base_id = run.base
        # Without the directory of the component, its name tells its files from the others.
        writer = ReportWriter(arguments, None if arguments.model_root is None else run.component)
        writer.note_project(transport, run)
        if base_id != run.base and not (base_id is None and run.is_publication):
            writer.note_missing_base_model()
        return writer.write_run_report(transport, run.id, base_id)
