"""`retrycheck admin`: manage tokens, policies, the result cache and backups, in the store."""

import argparse
import asyncio
import contextlib
import datetime
import shutil
import signal
import socket
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import IO

from retrycheck.checker.version import get_checker_version
from retrycheck.cli.exits import CommandError, ExitCode
from retrycheck.cli.numbers import create_number_parser
from retrycheck.cli.operating import add_log_argument, add_store_argument, convert_errors
from retrycheck.cli.policies import read_policy
from retrycheck.cli.projects import create_name_parser
from retrycheck.durable_files import replace_file
from retrycheck.service.local_cluster.directory import DataDirectory
from retrycheck.service.storage import backup, policies, results, runs, servers, tokens
from retrycheck.service.storage.acknowledgements import commands, counts, merging
from retrycheck.service.storage.acknowledgements.directory import get_default_path
from retrycheck.service.storage.database import TRANSACTION_TIMEOUT_SECONDS, Database
from retrycheck.service.storage.migrations import (
    LOG_SCHEMA_VERSION,
    create_missing_schema,
    get_schema_version,
    migrate_schema,
)
from retrycheck.service.storage.transactions import (
    DataLossError,
    Mode,
    RepairNeededError,
    StoreError,
    Transaction,
)
from retrycheck.service.storage.urls import SQLITE_PREFIX, open_database

_MAX_SUBMITTER_LENGTH = 100
_MAX_TOKEN_DAYS = 36_500

_Action = Callable[[Database, argparse.Namespace], Awaitable[None]]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(metavar="ACTION", required=True)

    def add_action(name: str, action: _Action, summary: str) -> argparse.ArgumentParser:
        subparser = actions.add_parser(name, help=summary, description=summary)
        subparser.set_defaults(action=action)
        stores = subparser.add_mutually_exclusive_group()
        add_store_argument(stores, is_required=False)
        stores.add_argument(
            "--data-dir", type=Path, metavar="DIR", help="use the store of this local cluster"
        )
        add_log_argument(subparser)
        return subparser

    add_action("status", _print_status, "list the servers and count the unfinished runs")
    create_token = add_action("create-token", _create_token, "create a token and print it")
    create_token.add_argument(
        "submitter", type=_parse_submitter, metavar="SUBMITTER", help="the unit of fair shares"
    )
    create_token.add_argument(
        "--scope",
        type=_parse_scope,
        action="append",
        help="read, submit or publish:PROJECT/COMPONENT, each of which includes those before it; "
        "repeatable, and * in a name matches any text (default: submit)",
    )
    create_token.add_argument(
        "--expires-days",
        type=create_number_parser(float, minimum=0, maximum=_MAX_TOKEN_DAYS),
        metavar="N",
        help="the token stops working after N days (default: never)",
    )
    add_action("list-tokens", _list_tokens, "list the tokens")
    add_action(
        "revoke-token", _revoke_tokens, "revoke a token, or all of a submitter"
    ).add_argument("target", metavar="TOKEN_ID|SUBMITTER", help="as `list-tokens` prints it")
    set_policy = add_action("set-policy", _set_policy, "replace the policy of a project")
    set_policy.add_argument(
        "project",
        type=create_name_parser("project"),
        metavar="PROJECT",
        help="the name of the project",
    )
    set_policy.add_argument(
        "file", type=Path, metavar="FILE", help="the policy; see docs/policies.md"
    )
    add_action("remove-policy", _set_policy, "remove the policy of a project").add_argument(
        "project",
        type=create_name_parser("project"),
        metavar="PROJECT",
        help="the name of the project",
    )
    add_action("evict-cache", _evict_cache, "delete cached results; reports stay").add_argument(
        "--unused-days",
        type=create_number_parser(int, minimum=0),
        required=True,
        metavar="N",
        help="those not read for N days; 0 deletes all",
    )
    add_action(
        "backup", _write_backup, "write a consistent backup, also while servers run"
    ).add_argument("file", type=Path, metavar="FILE", help="the file to write")
    restore = add_action(
        "restore", _restore_backup, "restore a backup into an empty store, or repair its own store"
    )
    restore.add_argument("file", type=Path, metavar="FILE", help="a file that `backup` wrote")
    restore.add_argument(
        "--discard-later-writes",
        action="store_true",
        help="return to the time of the backup, or make an independent copy; by default the "
        "store waits for the servers' logs, which add the later writes",
    )
    add_action("accept-loss", _accept_loss, "continue without the writes that the store has lost")


def run_command(arguments: argparse.Namespace) -> int:
    if arguments.action is _write_backup:
        # SIGTERM acts as Ctrl-C, so that the temporary file is removed.
        signal.signal(signal.SIGTERM, signal.default_int_handler)
    with convert_errors():
        asyncio.run(_run_action(arguments))
    return 0


async def _run_action(arguments: argparse.Namespace) -> None:
    url = _get_store_url(arguments)
    is_long = arguments.action in (_write_backup, _restore_backup)
    timeout_seconds = None if is_long else TRANSACTION_TIMEOUT_SECONDS
    with contextlib.closing(open_database(url, timeout_seconds=timeout_seconds)) as database:
        # A repair before a restore would leave the store with runs.
        if not is_long and arguments.action not in (_print_status, _list_tokens, _evict_cache):
            await _attach_log(database, arguments)
        await arguments.action(database, arguments)


def _get_log_path(arguments: argparse.Namespace) -> Path:
    if arguments.data_dir is not None:
        return DataDirectory(arguments.data_dir).acknowledgement_path
    return arguments.log_dir or get_default_path(arguments.store)


async def _attach_log(database: Database, arguments: argparse.Namespace) -> None:
    """An earlier release may still use the store, and cannot back up a later schema."""
    with contextlib.suppress(RepairNeededError):
        if await database.run(Mode.WRITE, create_missing_schema) < LOG_SCHEMA_VERSION:
            return
    writer = f"`admin` on {socket.gethostname()}"
    log = commands.CommandLog(database, _get_log_path(arguments), writer)
    with contextlib.suppress(DataLossError):
        await log.synchronize()


async def _wait_for_servers(database: Database) -> None:
    if isinstance(log := database.guard, commands.CommandLog) and not await log.share_last_commit():
        print(
            "warning: no server has this change in its log; start one before a restore",
            file=sys.stderr,
        )


def _get_store_url(arguments: argparse.Namespace) -> str:
    can_create = arguments.action in (_create_token, _restore_backup)
    url: str | None = arguments.store
    if arguments.data_dir is not None:
        url = DataDirectory(arguments.data_dir).find_store_url()
        if arguments.action is _restore_backup:
            arguments.data_dir.mkdir(parents=True, exist_ok=True)
    if url is None:
        raise CommandError("give the store with --store or --data-dir", ExitCode.INVALID)
    path = url.removeprefix(SQLITE_PREFIX)
    if path != url and not can_create and not Path(path).exists():
        raise CommandError(f"there is no store at {path}", ExitCode.INVALID)
    return url


def _parse_submitter(text: str) -> str:
    if not 0 < len(text) <= _MAX_SUBMITTER_LENGTH or not text.isprintable():
        message = f"expected 1 to {_MAX_SUBMITTER_LENGTH} printable characters"
        raise argparse.ArgumentTypeError(message)
    return text


def _parse_scope(text: str) -> str:
    try:
        return tokens.parse_scope(text)
    except ValueError as error:
        raise argparse.ArgumentTypeError(str(error)) from error


def _format_time(seconds: float) -> str:
    return f"{datetime.datetime.fromtimestamp(seconds, datetime.UTC):%Y-%m-%dT%H:%M:%SZ}"


async def _print_status(database: Database, arguments: argparse.Namespace) -> None:
    run = database.run_unguarded
    print(f"schema version {await run(Mode.READ, get_schema_version)}")
    for state, count in (await run(Mode.READ, runs.count_unfinished_runs)).items():
        print(f"{count} runs {state}")
    for server in await run(Mode.READ, servers.list_identities):
        print(f"server {server.name}, checker version {server.checker_version}")
    for loss in await _list_losses(database, arguments):
        print(f"lost: {loss}")


async def _list_losses(database: Database, arguments: argparse.Namespace) -> list[str]:
    if await database.run(Mode.READ, get_schema_version) < LOG_SCHEMA_VERSION:
        return []
    return await commands.list_losses(database, _get_log_path(arguments))


async def _accept_loss(database: Database, _: argparse.Namespace) -> None:
    losses = (
        await database.run_unguarded(Mode.WRITE, counts.accept_losses) if database.guard else []
    )
    if not losses:
        raise CommandError("the store is not known to lack any write", ExitCode.INVALID)
    for loss in losses:
        print(f"accepted the loss of {loss}")


async def _create_token(database: Database, arguments: argparse.Namespace) -> None:
    token, submitter = tokens.generate_token(), arguments.submitter
    scopes, days = arguments.scope or tokens.DEFAULT_SCOPES, arguments.expires_days
    expiry = None if days is None else time.time() + days * results.SECONDS_PER_DAY
    if arguments.scope is None and expiry is None:
        await database.run(Mode.WRITE, tokens.insert_default_token, token, submitter)
    else:
        if not await database.run(Mode.READ, tokens.has_scope_columns):
            await database.run(Mode.WRITE, migrate_schema)
        await database.run(Mode.WRITE, tokens.insert_token, token, submitter, scopes, expiry)
    await _wait_for_servers(database)
    print(token)


async def _list_tokens(database: Database, arguments: argparse.Namespace) -> None:
    if losses := await _list_losses(database, arguments):
        message = f"the store may lack tokens or revocations, since it awaits {losses[0]}"
        raise CommandError(message, ExitCode.SERVICE_FAILED)
    has_scopes = await database.run(Mode.READ, tokens.has_scope_columns)
    for token in (await database.run(Mode.READ, tokens.list_tokens, has_scopes)).values():
        state = "revoked" if token.revoked_at else "expired" if token.is_expired else "valid"
        expiry = "never" if token.expires_at is None else _format_time(token.expires_at)
        print(
            f"{token.id}  {_format_time(token.created_at)}  {state:7}  expires={expiry:20}  "
            f"{','.join(token.scopes)}  {token.submitter}"
        )


async def _revoke_tokens(database: Database, arguments: argparse.Namespace) -> None:
    count = await database.run(Mode.WRITE, tokens.revoke_tokens, arguments.target)
    if not count:
        message = f"no valid token has the identifier or submitter {arguments.target!r}"
        raise CommandError(message, ExitCode.INVALID)
    await _wait_for_servers(database)
    print(f"revoked tokens: {count}")


async def _set_policy(database: Database, arguments: argparse.Namespace) -> None:
    policy, project = (
        read_policy(arguments.file) if "file" in arguments else None,
        arguments.project,
    )
    version = await database.run(Mode.WRITE, policies.set_policy, project, policy)
    await _wait_for_servers(database)
    print(f"{'removed' if policy is None else 'set'} the policy: {project} is at version {version}")


async def _evict_cache(database: Database, arguments: argparse.Namespace) -> None:
    print(f"evicted results: {await results.evict_entries(database, arguments.unused_days):,}")


async def _write_backup(database: Database, arguments: argparse.Namespace) -> None:
    if arguments.file.exists():
        raise CommandError(f"{arguments.file} exists already", ExitCode.INVALID)

    def write_snapshot(transaction: Transaction) -> tuple[int, counts.StoreState | None]:
        state = counts.read_state(transaction) if database.guard else None
        return backup.write_backup(transaction, file), state

    start_time = time.time()
    with replace_file(arguments.file, must_be_new=True) as file:
        await _attach_log(database, arguments)
        row_count, state = await database.run(Mode.SNAPSHOT, write_snapshot)
    print(f"wrote {row_count:,} rows to {arguments.file}")
    details = (start_time, str(arguments.file.resolve()), get_checker_version())
    if state and not await database.run(Mode.WRITE, counts.mark_backup, state, *details):
        message = "the store was damaged during the backup, which may lack rows; take another"
        raise CommandError(message, ExitCode.SERVICE_FAILED)


async def _find_store_to_repair(database: Database, file: IO[bytes]) -> counts.StoreState | None:
    """Return the state of a store with runs, which a server may have restored from its log."""
    with contextlib.suppress(StoreError):
        if await database.run(Mode.READ, counts.has_runs):
            state = await database.run(Mode.READ, counts.read_state)
            return state if await merging.can_merge_backup(database, state, file) else None
    return None


async def _restore_backup(database: Database, arguments: argparse.Namespace) -> None:
    def restore_rows(transaction: Transaction) -> int:
        row_count = backup.restore_backup(transaction, file, is_reset)
        if is_reset:
            # With another URL, the servers may not use these logs again.
            known_tokens = commands.read_local_tokens(backup.read_keepers(file), database.location)
            tokens.repeat_revocations(transaction, [*known_tokens, *own_tokens])
        elif own_tokens:
            tokens.restore_revocations(transaction, own_tokens)
        return row_count

    with contextlib.ExitStack() as files:
        file = files.enter_context(arguments.file.open("rb"))
        if not file.seekable():
            # The backup is read twice.
            pipe, file = file, files.enter_context(tempfile.TemporaryFile())
            shutil.copyfileobj(pipe, file)
        is_reset = arguments.discard_later_writes
        # Only the log of `admin` has what it revoked from this machine while no server ran.
        own_tokens = commands.read_own_tokens(
            _get_log_path(arguments), database.location, backup.read_identities(file)
        )
        if not is_reset and (state := await _find_store_to_repair(database, file)):
            if own_tokens:
                await database.run(Mode.WRITE, tokens.restore_revocations, own_tokens)
            row_count = await merging.merge_backup(database, state, file, set())
        else:
            row_count = await database.run(Mode.WRITE, restore_rows)
    print(f"restored {row_count:,} rows")
