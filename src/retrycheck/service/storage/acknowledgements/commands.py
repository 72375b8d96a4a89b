"""The log of a command such as `admin`, which never moves a server's log to another store."""

import asyncio
import contextlib
import os
import time
from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import replace

from retrycheck.service.storage.acknowledgements import counts, rows
from retrycheck.service.storage.acknowledgements.counts import Keeper, StoreState
from retrycheck.service.storage.acknowledgements.directory import (
    Checkpoint,
    LogDirectory,
    open_other_directory,
)
from retrycheck.service.storage.acknowledgements.instances import wait_for_witnesses
from retrycheck.service.storage.acknowledgements.log import AcknowledgementLog
from retrycheck.service.storage.acknowledgements.recording import Columns
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.transactions import DataLossError, Mode, StoreError

# After a restart or a failover of the store, the running servers need a moment for their checks.
_SERVER_WAIT_SECONDS = 5.0
_SERVER_POLL_SECONDS = 0.1
_WITNESS_SECONDS = 10.0


class CommandLog(AcknowledgementLog):
    def __init__(self, database: Database, path: Path, writer: str) -> None:
        super().__init__(database, path, writer, is_required=False)

    async def synchronize(self) -> None:
        end_time = time.monotonic() + _SERVER_WAIT_SECONDS
        while True:
            try:
                return await super().synchronize()
            except DataLossError:
                if time.monotonic() > end_time or not (await self._read_state()).server_ids:
                    raise
            await asyncio.sleep(_SERVER_POLL_SECONDS)

    async def share_last_commit(self) -> bool:
        """Return whether the log of a server has the last commit, or no server has ever run."""
        with contextlib.suppress(StoreError):
            await super().synchronize()
        state = await self._read_state()
        running = [state.keepers[i] for i in state.server_ids & state.keepers.keys()]
        if not state.is_asynchronous and any(map(self.directory.is_log_of, running)):
            return True
        if running and await wait_for_witnesses(self.database, _WITNESS_SECONDS):
            return True
        return not state.keepers or await asyncio.to_thread(self._add_to_local_logs, state)

    def _add_to_local_logs(self, state: StoreState) -> bool:
        """Save the tokens and projects in the checkpoints of the servers on this machine."""
        identity, known_rows, is_saved = self.identity or "", self.checkpoint.rows, False
        for keeper in state.keepers.values():
            directory = open_other_directory(keeper, self.database.location)
            if directory is not None and _is_log_of_store(directory, identity, state):
                checkpoint = directory.read_checkpoint(identity)
                combined = rows.combine_rows([checkpoint.rows, known_rows])
                with contextlib.suppress(OSError):
                    if checkpoint.keepers:
                        directory.write_checkpoint(identity, replace(checkpoint, rows=combined))
                        is_saved = True
        return is_saved

    async def find_conflict(self, state: StoreState) -> str | None:
        if self.identity is None or _is_log_of_store(self.directory, self.identity, state):
            return None
        if _is_command_log(self.directory.read_checkpoint(self.identity)):
            self._discard_log(self.identity)
            return None
        return (
            f"the acknowledgement log {self.directory.path} belongs to another store, so nothing "
            "was changed. If this store replaces that one, first start a server on it with that "
            "log. Otherwise give the --log-dir of this store"
        )

    def list_awaited_servers(self, state: StoreState) -> list[str]:
        return _describe_other_logs(state, self.directory)


async def list_losses(database: Database, path: Path) -> list[str]:
    """Describe what the store may lack, also by the log at `path`. Neither of them is changed."""
    directory = LogDirectory(path, database.location) if (path / "id").exists() else None
    identity = directory.find_identity() if directory else None
    # These counts are read before the store's, so a higher one is no concurrent commit.
    logged_counts = directory.count_confirmed_records(identity) if directory and identity else {}
    state = await database.run_unguarded(Mode.READ, counts.read_state)
    losses = state.list_losses() + _describe_other_logs(state, directory)
    if directory and identity and _is_log_of_store(directory, identity, state):
        is_server_log = not _is_command_log(directory.read_checkpoint(identity))
        losses += [
            f"records of the segment {segment_id} in {directory.path}, which a server restores"
            for segment_id, count in logged_counts.items()
            if is_server_log and state.lacks_records(segment_id, count)
        ]
    return losses


def read_local_tokens(keepers: Iterable[Keeper], location: str) -> list[Columns]:
    """Return the tokens in those logs of `keepers`, and of their successors, on this machine."""
    pending, seen_ids, tokens = list(keepers), set[str](), list[Columns]()
    for keeper in pending:
        if keeper.directory_id not in seen_ids:
            seen_ids.add(keeper.directory_id)
            if directory := open_other_directory(keeper, location):
                checkpoint = directory.read_checkpoint(directory.find_identity() or "")
                tokens += checkpoint.rows.get("tokens", [])
                pending += checkpoint.keepers
    return tokens


def read_own_tokens(path: Path, location: str, identities: Iterable[str]) -> list[Columns]:
    """Return the tokens that the log at `path` has for a store with one of `identities`."""
    if not os.access(path / "id", os.R_OK):
        return []
    checkpoints = map(LogDirectory(path, location).read_checkpoint, identities)
    return [token for checkpoint in checkpoints for token in checkpoint.rows.get("tokens", [])]


def _describe_other_logs(state: StoreState, directory: LogDirectory | None) -> list[str]:
    """A command compares the store with its `directory`, but only a server removes a mark."""
    marks = (counts.RESTORED_INSTANCE, counts.REPLACED_INSTANCE)
    return [
        counts.describe_keeper(keeper)
        for keeper in state.list_unchecked_keepers()
        if directory is None or not directory.is_log_of(keeper) or keeper.store_instance in marks
    ]


def _is_command_log(checkpoint: Checkpoint) -> bool:
    """An absent or damaged checkpoint can be that of a server."""
    return not checkpoint.keepers and checkpoint != Checkpoint()


def _is_log_of_store(directory: LogDirectory, identity: str, state: StoreState) -> bool:
    """A restored copy has the identity of its original, but another origin.

    A copy of the log can go with it, as in a copy of the directory of a local cluster.
    """
    keepers = [k for k in directory.read_checkpoint(identity).keepers if k.store_instance]
    origins = {
        counts.get_origin(keeper.store_instance)
        for keeper in keepers
        if keeper.directory_id == directory.id and not directory.is_copy_of(keeper)
    }
    # The server of another store has taken this log over.
    has_successor = any(state.is_replaced(k) and k.server_id not in state.keepers for k in keepers)
    return (
        any(row.id == identity for row in state.identities)
        and (not origins or counts.get_origin(state.instance) in origins)
        and not has_successor
        and not directory.has_other_instance(state.instance)
    )
