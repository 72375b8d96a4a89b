"""The options that name a project, a component and labels."""

import argparse
from collections.abc import Callable

from retrycheck.cli.exits import CommandError, ExitCode
from retrycheck.client.limits import MAX_LABEL_COUNT
from retrycheck.client.names import check_label, check_name


def add_component_arguments(parser: argparse.ArgumentParser, *, is_required: bool = False) -> None:
    for name, text in (
        ("project", "a model that several repositories share"),
        ("component", "one repository's part of the project"),
    ):
        parser.add_argument(
            f"--{name}", type=create_name_parser(name), required=is_required, help=text
        )


def add_project_arguments(parser: argparse.ArgumentParser, *, is_required: bool = False) -> None:
    add_component_arguments(parser, is_required=is_required)
    parser.add_argument(
        "--label",
        action="append",
        type=_parse_label,
        default=[],
        metavar="KEY=VALUE",
        help="a label by which `retrycheck runs` finds the run; repeatable",
    )


def create_name_parser(subject: str) -> Callable[[str], str]:
    def parse_name(text: str) -> str:
        try:
            check_name(subject, text)
        except ValueError as error:
            raise argparse.ArgumentTypeError(str(error)) from error
        return text

    return parse_name


def get_labels(arguments: argparse.Namespace) -> dict[str, str]:
    labels = dict(arguments.label)
    if len(labels) < len(set(arguments.label)) or len(labels) > MAX_LABEL_COUNT:
        message = f"--label takes at most {MAX_LABEL_COUNT} keys, and one value for each"
        raise CommandError(message, ExitCode.INVALID)
    return labels


def _parse_label(text: str) -> tuple[str, str]:
    key, separator, value = text.partition("=")
    try:
        if not separator:
            raise ValueError(f"expected KEY=VALUE, such as pull_request=17, but got {text!r}")
        check_label(key, value)
    except ValueError as error:
        raise argparse.ArgumentTypeError(str(error)) from error
    return key, value
