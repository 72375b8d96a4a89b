"""`retrycheck init`."""

import argparse
import json
import shlex
from pathlib import Path

from retrycheck.cli.exits import CommandError, ExitCode
from retrycheck.files import MODEL_FILE_SUFFIXES
from retrycheck.model.json_schema import build_json_schema

_MODEL_FILE_NAME = "billing.yaml"
# A name that starts with a dot is not read as a model file.
_SCHEMA_FILE_NAME = ".schema.json"
_SCHEMA_COMMENT = f"# yaml-language-server: $schema={_SCHEMA_FILE_NAME}\n"
_STARTER_MODEL = """\
# A handler that charges an order once, however often its message is delivered.
# To see a double charge, change the `key` of the call to `fresh()`, and check again.
format: 1

topics:
  orders:
    fields: {order_id: string, amount: {int: {min: 1}}}
    identity: order_id            # messages with equal identity are duplicates
  payments:
    fields: {order_id: string}
    identity: order_id

externals:
  psp:
    description: The payment provider. It applies only the first call for each key.
    idempotency: by_key           # none | by_key | overwrite | read_only
    once_per: order_id            # one charge for an order, whoever calls
    outcomes: [ok, declined]
    failed_outcomes: [declined]   # these change nothing

services:
  billing:
    tables:
      receipts: {key: order_id, columns: {amount: int}, initial: absent}
    operations:
      charge:
        subscribe: orders
        steps:
          - call: psp
            key: input.order_id
            values: {amount: input.amount}
            as: payment
          - if: payment.outcome == declined
            then:
              - return: declined
          - transaction:
              - insert: receipts
                key: input.order_id
                values: {amount: input.amount}
                on_conflict: ignore
                as: inserted
              - if: inserted
                then:
                  - publish: payments
                    outbox: events
                    values: {order_id: input.order_id}
        requires:                     # defaults, like race_freedom; `false` opts out
          idempotency: true           # no duplicate charge, receipt or message
          recoverability: guaranteed  # no crash leaves a charge without its receipt

# Facts about the deployment. A fact that you leave out is unknown, not false.
runtime:
  operations:
    billing.charge: {delivery: at_least_once, routing: round_robin}
"""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "path",
        metavar="PATH",
        nargs="?",
        type=Path,
        default=Path("model"),
        help="a directory for the model and its JSON Schema, or one .yaml file (default: model)",
    )


def run_command(arguments: argparse.Namespace) -> int:
    path: Path = arguments.path
    write_new_files(_build_contents(path), "PATH")
    print(f"Next: retrycheck check {shlex.quote(str(path))}")
    return 0


def write_new_files(contents: dict[Path, str], argument_name: str) -> None:
    """Write no file if one exists. `argument_name` is that of the argument that chose the paths."""
    try:
        for file in contents:
            if file.exists():
                message = f"{file} already exists; choose another {argument_name}"
                raise CommandError(message, ExitCode.INVALID)
        for file, text in contents.items():
            file.parent.mkdir(parents=True, exist_ok=True)
            with file.open("x", encoding="utf-8") as stream:
                stream.write(text)
            print(f"Wrote {file}")
    except OSError as error:
        message = f"cannot write {error.filename or file}: {error.strerror}"
        raise CommandError(message, ExitCode.INVALID) from error


def _build_contents(path: Path) -> dict[Path, str]:
    suffix = path.suffix.lower()
    if suffix == ".json":
        raise CommandError("the starter model is YAML; name a .yaml file", ExitCode.INVALID)
    if suffix in MODEL_FILE_SUFFIXES:
        return {path: _STARTER_MODEL}
    return {
        path / _MODEL_FILE_NAME: _SCHEMA_COMMENT + _STARTER_MODEL,
        path / _SCHEMA_FILE_NAME: json.dumps(build_json_schema(), indent=2) + "\n",
    }
