"""`retrycheck procedures`."""

import argparse
from importlib import resources


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.epilog = "Save the output in the model's directory, such as model/procedures.yaml."


def run_command(arguments: argparse.Namespace) -> int:
    library = resources.files("retrycheck.model.constructs") / "library.yaml"
    print(library.read_text(encoding="utf-8"), end="")
    return 0
