"""The model of a command that takes `MODEL...` or `--project`."""

import argparse

from retrycheck.cli.connection import add_connection_arguments, open_client
from retrycheck.cli.evidence import load_model
from retrycheck.cli.exits import CommandError, ExitCode
from retrycheck.cli.options import add_model_argument
from retrycheck.cli.projects import create_name_parser
from retrycheck.forks import map_in_forks
from retrycheck.model.errors import InvalidModelError
from retrycheck.model.loader import LoadedModel, ModelLoader


def add_source_arguments(parser: argparse.ArgumentParser) -> None:
    add_model_argument(parser, "*")
    parser.add_argument(
        "--project", type=create_name_parser("project"), help="use its head in place of MODEL"
    )
    add_connection_arguments(parser)


def load_source(arguments: argparse.Namespace) -> LoadedModel:
    if bool(arguments.models) == (arguments.project is not None):
        raise CommandError("give either MODEL or --project", ExitCode.INVALID)
    if arguments.models:
        return load_model(arguments.models)
    with open_client(arguments) as client:
        run_id = client.get_project(arguments.project).run
        if run_id is None:
            raise CommandError(f"the head of {arguments.project} has no file", ExitCode.INVALID)
        files = client.get_files(run_id)
    try:
        return ModelLoader(parallel_map=map_in_forks).load(files)
    except InvalidModelError as error:
        raise CommandError(str(error), ExitCode.INVALID) from error
