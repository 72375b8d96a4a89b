"""`retrycheck publish`: replace the files of a component in the head of a project."""

import argparse
import sys

from retrycheck.cli.connection import (
    add_connection_arguments,
    announce_run,
    create_client,
    open_transport,
)
from retrycheck.cli.destinations import add_output_arguments, protect_sources
from retrycheck.cli.exits import CommandError, ExitCode
from retrycheck.cli.options import add_deadline_argument, add_model_argument, read_source
from retrycheck.cli.output import ReportWriter
from retrycheck.cli.projects import add_project_arguments, get_labels
from retrycheck.cli.revisions import read_revision
from retrycheck.client.errors import ServiceError
from retrycheck.client.limits import DEFAULT_DEADLINE_SECONDS
from retrycheck.client.protocol import COMMIT_LABEL
from retrycheck.client.runs import get_run

_EPILOG = """
It needs a token with the scope `publish:PROJECT/COMPONENT`. The first publication creates the
project. It prints what the publication changed, and exits with 0 once the files are in the head,
whatever the verdicts are, unless the project has a policy.

A publication that would make the head invalid, or that changes the declarations of another
component, exits with 2 and is saved as pending. It enters the head with the first later publication
that makes it valid. While it is pending it is not checked, and an edit of another component that
sends to it, gets inputs from it or uses its declarations is a weakening.

It exits with 2, and changes nothing, if a later commit of the component was published. The commit
is that of `--label commit=SHA`, or else HEAD if git tracks the files and they are unchanged. A
descendant of the last published commit is accepted. Otherwise a commit is refused if it is an
ancestor of that one, was published before it, or has no later commit time. Ancestry reaches 100
first parents, or one beyond a shallow clone. Files without a commit are refused if one of the
component's last 100 publications had the same ones, and a commit has replaced them.

The commits are read from the repository that holds MODEL. It also exits with 2 if git cannot read
that repository, or if git does not know the label's commit but knew the last published one.
"""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.epilog = _EPILOG
    add_model_argument(parser, "*")
    add_project_arguments(parser, is_required=True)
    parser.add_argument("--remove", action="store_true", help="remove the component from the head")
    parser.add_argument(
        "--allow-older",
        action="store_true",
        help="publish even if a later commit of the component was published",
    )
    add_output_arguments(parser)
    add_connection_arguments(parser)
    add_deadline_argument(parser, DEFAULT_DEADLINE_SECONDS)
    parser.add_argument(
        "--no-wait",
        action="store_true",
        help="once the publication is saved, print the identifier of the run of the new head",
    )


def run_command(arguments: argparse.Namespace) -> int:
    if not (arguments.remove or arguments.models):
        raise CommandError("give the MODEL to publish, or --remove", ExitCode.INVALID)
    if arguments.no_wait and arguments.output is not None:
        message = "--no-wait writes no report; give --output to `retrycheck report`"
        raise CommandError(message, ExitCode.INVALID)
    source = None if arguments.remove else read_source(arguments.models)
    protect_sources(arguments, [source] if source else [])
    project, component, labels = arguments.project, arguments.component, get_labels(arguments)
    revision = read_revision(
        labels.get(COMMIT_LABEL), arguments.models, allow_older=arguments.allow_older
    )
    writer = ReportWriter(arguments, component)
    with open_transport(arguments) as transport:
        files = source.files if source else None
        status = create_client(transport).publish_component(
            project,
            component,
            files,
            labels=labels,
            deadline_seconds=arguments.deadline,
            revision=revision,
            allow_older=arguments.allow_older,
        )
        if status.review_run is not None:
            exit_code = ExitCode.UNKNOWN
            if arguments.no_wait or arguments.output:
                print(status.error, file=sys.stderr)
            if not arguments.no_wait:
                review = get_run(transport, status.review_run)
                writer.note_project(transport, review)
                exit_code = writer.write_run_report(transport, review.id, review.base) or exit_code
            raise CommandError(
                f"The policy of {project} holds this change of {component}, so its "
                f"head stays as it is. The change is saved, and its run is {status.review_run}.",
                exit_code,
            )
        if status.error is not None:
            writer.write_errors(status.error)
            raise CommandError(
                f"{status.error}\nThis change of {component} would make {project} invalid, so its "
                "head stays as it is. The change is saved, and enters the head with the first "
                "publication that makes it valid.",
                ExitCode.INVALID,
            )
        verb = "removed" if arguments.remove else "published"
        print(f"{verb} {component}: {project} is at version {status.version}", file=sys.stderr)
        if status.released:
            names = ", ".join(status.released)
            writer.add_notice(
                f"the pending {names} entered the head too, so the changes include theirs"
            )
        if (run := status.run) is not None and arguments.no_wait:
            print(run.id)
        elif run is not None:
            with announce_run(
                transport, "the new head is", run.id, run.base, arguments.allow_weakened
            ):
                try:
                    writer.note_project(transport, run)
                    writer.write_run_report(transport, run.id, run.base)
                except (ServiceError, CommandError) as error:
                    print(f"the publication is saved, but has no report: {error}", file=sys.stderr)
    return 0
