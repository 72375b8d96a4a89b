"""`retrycheck server`: run one server node."""

import argparse
import asyncio
import contextlib
import re
import ssl
from pathlib import Path

from retrycheck.cli.exits import CommandError, ExitCode
from retrycheck.cli.numbers import create_number_parser
from retrycheck.cli.operating import (
    add_capacity_arguments,
    add_log_argument,
    add_store_argument,
    convert_errors,
)
from retrycheck.client.limits import DEFAULT_PORT
from retrycheck.cluster.addresses import split_address
from retrycheck.cluster.credentials import SECRET_VARIABLE, load_credentials
from retrycheck.service.http.tls import start_tls_processes
from retrycheck.service.logs import configure_logging
from retrycheck.service.node import ServerSettings, run_server
from retrycheck.service.storage.acknowledgements.directory import get_default_path
from retrycheck.service.storage.results import DEFAULT_RETENTION_DAYS

_DEFAULT_WORKER_PORT = 8570


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_store_argument(parser, is_required=True)
    add_log_argument(parser)
    for option, port, purpose in (
        ("--listen", DEFAULT_PORT, "the HTTP API"),
        ("--worker-listen", _DEFAULT_WORKER_PORT, "workers"),
    ):
        parser.add_argument(
            option,
            type=_parse_address,
            default=f"127.0.0.1:{port}",
            metavar="HOST:PORT",
            help=f"the address for {purpose} (default: %(default)s)",
        )
    parser.add_argument(
        "--advertise-host",
        type=_parse_host,
        metavar="HOST",
        help="the name under which other servers announce this one to workers and clients "
        "(default: the host of each address, or for 0.0.0.0 the host name)",
    )
    parser.add_argument(
        "--secret-file",
        type=Path,
        metavar="FILE",
        help=f"the secret that workers must have (default: ${SECRET_VARIABLE})",
    )
    parser.add_argument(
        "--tls-certificate", type=Path, metavar="FILE", help="serve HTTPS with this PEM chain"
    )
    parser.add_argument("--tls-key", type=Path, metavar="FILE", help="the key of the certificate")
    parser.add_argument(
        "--behind-proxy",
        action="store_true",
        help="serve plain HTTP on any address, because a proxy terminates TLS",
    )
    add_capacity_arguments(parser)
    parser.add_argument(
        "--cache-days",
        type=create_number_parser(int, minimum=1),
        default=DEFAULT_RETENTION_DAYS,
        metavar="N",
        help="evict cached results that were not read for N days (default: %(default)s)",
    )
    parser.add_argument(
        "--drain-seconds",
        type=create_number_parser(float, minimum=0),
        default=20,
        metavar="SECONDS",
        help="after SIGTERM, wait this long for runs, then hand them over (default: %(default)s)",
    )
    parser.add_argument("--parent-pid", type=int, metavar="PID", help="exit when this parent exits")


def run_command(arguments: argparse.Namespace) -> int:
    configure_logging("server")
    context = _create_tls_context(arguments.tls_certificate, arguments.tls_key)
    with convert_errors(), contextlib.ExitStack() as stack:
        settings = ServerSettings(
            store_url=arguments.store,
            log_path=arguments.log_dir or get_default_path(arguments.store),
            api_address=arguments.listen,
            worker_address=arguments.worker_listen,
            credentials=load_credentials(arguments.secret_file),
            tls=stack.enter_context(start_tls_processes(context)) if context else None,
            is_behind_proxy=arguments.behind_proxy,
            planner_count=arguments.planners,
            queue_capacity=arguments.queue_capacity,
            cache_retention_days=arguments.cache_days,
            drain_seconds=arguments.drain_seconds,
            parent_pid=arguments.parent_pid,
            advertised_host=arguments.advertise_host,
        )
        asyncio.run(run_server(settings))
    return 0


def _parse_address(text: str) -> str:
    try:
        split_address(text)
    except ValueError as error:
        raise argparse.ArgumentTypeError(str(error)) from error
    return text


def _parse_host(text: str) -> str:
    if not re.fullmatch(r"[\w.-]+|[\da-fA-F.]*:[\da-fA-F.]*:[\da-fA-F:.]*", text, re.ASCII):
        raise argparse.ArgumentTypeError(f"{text!r} is not a host name or an IP address")
    return text


def _create_tls_context(certificate: Path | None, key: Path | None) -> ssl.SSLContext | None:
    if certificate is None and key is None:
        return None
    if certificate is None:
        raise CommandError("--tls-key needs --tls-certificate", ExitCode.INVALID)
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    # No client resumes a session, and the tickets cost a part of each handshake.
    context.num_tickets = 0
    try:
        context.load_cert_chain(certificate, key)
    except OSError as error:
        message = f"cannot load the certificate {certificate} with the key {key}: {error}"
        raise CommandError(message, ExitCode.INVALID) from error
    return context
