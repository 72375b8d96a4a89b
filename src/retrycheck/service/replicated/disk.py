"""Creates a node's data, and finds out how new it is and how fast its disk is."""

import asyncio
import contextlib
import logging
import os
import re
import signal
import threading
import time
from collections.abc import Mapping
from typing import NamedTuple

import psutil

from retrycheck.service.errors import ConfigurationError
from retrycheck.service.replicated.database import (
    ACCESS_RULES,
    SHARED_PARAMETERS,
    DatabaseMonitor,
    build_local_parameters,
)
from retrycheck.service.replicated.directory import NodeDirectory, create_marker, remove_directory
from retrycheck.service.replicated.gate import DatabaseState
from retrycheck.service.replicated.identity import SUPERUSER
from retrycheck.service.replicated.integrity import MAX_START_TABLE_BYTES
from retrycheck.service.replicated.postgres_log import PostgresLog
from retrycheck.service.replicated.processes import is_stalled, kill_descendants, kill_processes
from retrycheck.service.replicated.settings import NodeSettings
from retrycheck.service.replicated.timeline_switches import complete_first_segments

_POLL_SECONDS = 0.05
_PROBE_INTERVAL_SECONDS = 1.0
_REPLAY_SAMPLE_SECONDS = 1.0
_STALLED_SAMPLE_COUNT = 45
_INSPECTION_ATTEMPT_COUNT = 3
_VERIFICATION_ATTEMPT_COUNT = 3
_VERIFICATION_RETRY_SECONDS = 1.0
# Two segments of WAL.
_MIN_FREE_MEBIBYTES = 32
_FREE_SPACE_POLL_SECONDS = 2.0
_LOGGER = logging.getLogger(__name__)


class Inspection(NamedTuple):
    """`state` is None without usable data, and `is_intact` if PostgreSQL did not start.

    `is_partial` is true if the verification skipped the large tables.
    """

    state: DatabaseState | None = None
    is_intact: bool | None = None
    repairable_tables: Mapping[str, int] = {}
    is_partial: bool = False


def initialize_store(directory: NodeDirectory) -> None:
    """Create the data of a new store. No running node ever does this."""
    with directory.lock():
        if directory.has_data():
            raise ConfigurationError(f"{directory.path} already holds a store")
        directory.discard_data()
        result = directory.programs.run_program(
            directory.programs.postgres_directory / "initdb",
            f"--pgdata={directory.data_path}",
            f"--username={SUPERUSER}",
            *("--auth=reject", "--encoding=UTF8", "--locale=C", "--data-checksums"),
        )
        if result.returncode != 0:
            raise ConfigurationError(f"initdb failed: {result.stderr.strip()}")
        directory.incomplete_marker.unlink()
        create_marker(directory.sole_copy_marker)
        # The removal of the first marker is durable only after its directory is synchronized.
        directory.programs.run_program("sync", directory.state_path)


def declare_sole_copy(directory: NodeDirectory) -> None:
    with directory.lock():
        if not directory.has_data():
            raise ConfigurationError(f"{directory.path} holds no store")
        directory.damage_marker.unlink(missing_ok=True)
        directory.addresses_path.unlink(missing_ok=True)
        create_marker(directory.sole_copy_marker)


def kill_abandoned_postgres(directory: NodeDirectory) -> None:
    """Kill the PostgreSQL that is left if the watchdog and the supervisor died together."""
    data_path = str(directory.data_path.resolve())
    kill_processes(
        process
        for process in psutil.process_iter(["name", "cwd"])
        if process.info == {"name": "postgres", "cwd": data_path}
    )


async def wait_for_free_space(directory: NodeDirectory) -> bool:
    """Wait until PostgreSQL's account can write to the disk. Return whether that took a wait."""
    has_waited = False
    while not has_free_space(directory):
        if not has_waited:
            _LOGGER.error("waiting: cannot write %d MiB to %s", _MIN_FREE_MEBIBYTES, directory.path)
        has_waited = True
        await asyncio.sleep(_FREE_SPACE_POLL_SECONDS)
    return has_waited


def has_free_space(directory: NodeDirectory) -> bool:
    """Unlike the statistics of the file system, a write also meets the account's quota."""
    path = directory.state_path / "free-space-probe"
    options = ("if=/dev/urandom", f"of={path}", "bs=1M", f"count={_MIN_FREE_MEBIBYTES}")
    result = directory.programs.run_program("dd", *options, "conv=fsync")
    path.unlink(missing_ok=True)
    return result.returncode == 0


def select_start_limit(directory: NodeDirectory) -> int | None:
    """Return the size of the largest table that a node verifies before it catches up or leads."""
    return None if directory.suspect_marker.exists() else MAX_START_TABLE_BYTES


async def inspect_disk(settings: NodeSettings) -> Inspection:
    """Replay all local WAL, and verify the data up to `select_start_limit`.

    PostgreSQL runs as a standby without a primary. Ordinary crash recovery would append to the
    timeline, and an old copy of a primary would then diverge without a new timeline to show it.
    """
    directory = settings.directory
    # The replay may need that space.
    remove_directory(directory.etcd_path)
    if not directory.has_data():
        directory.discard_data()
        return Inspection()
    _reset_invalid_configuration(directory)
    directory.pid_path.unlink(missing_ok=True)
    program = directory.programs.postgres_directory / "pg_controldata"
    control_data = directory.programs.run_program(program, directory.data_path).stdout
    if _needs_wal_of_primary(directory, control_data):
        return Inspection()
    complete_first_segments(directory, control_data)
    inspection = await _repeat_inspection(settings)
    directory.pid_path.unlink(missing_ok=True)
    if inspection.state is None:
        return inspection
    _remove_later_histories(directory, timeline := inspection.state.position.timeline)
    return inspection._replace(
        is_intact=inspection.is_intact and directory.verify_history(timeline)
    )


async def _repeat_inspection(settings: NodeSettings) -> Inspection:
    """Start postmasters until one finishes, or several have logged a failure of their own.

    Data that no postmaster can read, although nothing else uses it, must not start a generation.
    """
    directory, timeline, failure_count = settings.directory, "latest", 0
    while True:
        with contextlib.closing(PostgresLog()) as log:
            inspection = await _replay_wal(settings, timeline, log)
        # The children of a killed postmaster may still hold its shared memory.
        kill_descendants()
        log.wait_for_end()
        if inspection.is_intact is not None and not log.checkpoint_error_count:
            return inspection
        if log.has_diverged and timeline == "latest":
            # A diverged standby may have fetched the history of a timeline that it cannot follow.
            timeline = "current"
            continue
        failure_count += bool(log.failure_count or log.checkpoint_error_count)
        if failure_count >= _INSPECTION_ATTEMPT_COUNT:
            _LOGGER.error("PostgreSQL cannot start from %s", directory.data_path)
            return Inspection(inspection.state, False if inspection.state else None)
        _LOGGER.warning("the inspection of %s did not finish", directory.data_path)
        await wait_for_free_space(directory)
        await asyncio.sleep(_VERIFICATION_RETRY_SECONDS)


def _remove_later_histories(directory: NodeDirectory, timeline: int) -> None:
    """Such a timeline may be abandoned. A standby fetches the history of its leader again."""
    for path in directory.data_path.glob("pg_wal/*.history"):
        if path.stem > f"{timeline:08X}":
            directory.programs.run_program("rm", path)


def _reset_invalid_configuration(directory: NodeDirectory) -> None:
    """Empty the files that PostgreSQL rejects. Patroni writes every setting that matters again."""
    # PostgreSQL reads each of these files together with those before it.
    for name in ("postgresql.auto.conf", "postgresql.base.conf", "postgresql.conf"):
        if not (path := directory.data_path / name).exists():
            continue
        program = directory.programs.postgres_directory / "postgres"
        result = directory.programs.run_program(
            program, "-C", "port", "-D", directory.data_path, f"--config_file={path}"
        )
        if "contains errors" in result.stderr:
            _LOGGER.error("emptying the invalid file %s: %s", path, result.stderr.strip())
            directory.programs.run_program("cp", "--backup=numbered", os.devnull, path)


def _needs_wal_of_primary(directory: NodeDirectory, control_data: str) -> bool:
    """Return whether the data is a clone, or was rewound, and is not consistent yet."""
    has_backup_start = re.search(r"Backup start location: +(?!0/0$)\S", control_data, re.MULTILINE)
    return bool(has_backup_start) or (directory.data_path / "backup_label").exists()


async def _replay_wal(settings: NodeSettings, timeline: str, log: PostgresLog) -> Inspection:
    directory, local = settings.directory, settings.local_member
    directory.pid_path.unlink(missing_ok=True)
    directory.programs.run_program("touch", signal_path := directory.data_path / "standby.signal")
    if not signal_path.exists():
        return Inspection()
    parameters = {
        **SHARED_PARAMETERS,
        **build_local_parameters(directory),
        "config_file": directory.write_run_file("replay.conf", b""),
        "hba_file": directory.write_run_file("replay-hba.conf", ACCESS_RULES[0].encode()),
        "ident_file": directory.run_path / "replay.conf",
        "listen_addresses": local.host,
        "port": local.first_port,
        "recovery_target_timeline": timeline,
    }
    process = directory.programs.start_program(
        directory.programs.postgres_directory / "postgres",
        *("-D", directory.data_path),
        *(f"--{name}={value}" for name, value in parameters.items()),
        stderr=log.descriptor,
    )
    result, idle_count, segments = Inspection(), 0, list[str | None]()
    state = None
    with contextlib.closing(DatabaseMonitor(local, directory, is_local=True)) as monitor:
        monitor.max_table_bytes = select_start_limit(directory)
        while process.poll() is None:
            if not result.state and (state := await monitor.read_state()) and state.is_replay_idle:
                is_intact = await _verify_idle_data(monitor)
                result = Inspection(state, is_intact, monitor.repairable_tables, monitor.is_partial)
                await monitor.disconnect()
                # Unlike a fast shutdown, SIGTERM waits for the session to end. Damage may have
                # crashed PostgreSQL, and SIGQUIT does not wait for its next replay.
                process.send_signal(signal.SIGQUIT if is_intact is False else signal.SIGTERM)
            idle_count = 0 if result.state else idle_count + 1
            if idle_count * _POLL_SECONDS > _REPLAY_SAMPLE_SECONDS:
                idle_count = 0
                is_paused = is_stalled(process.pid)
                segments.append(None if is_paused else _read_replayed_segment(process.pid))
                has_stalled = segments[-1] and segments.count(segments[-1]) >= _STALLED_SAMPLE_COUNT
                is_refusing = state is None and not directory.is_postgres_starting()
                if has_stalled or (is_refusing and await monitor.verify_data() is False):
                    _LOGGER.error("PostgreSQL accepts no connection to this data")
                    kill_descendants()
                    return Inspection(is_intact=False)
            await asyncio.sleep(_POLL_SECONDS)
    return result


async def _verify_idle_data(monitor: DatabaseMonitor) -> bool | None:
    """Return whether the data is intact, or None if no attempt finishes."""
    for _ in range(_VERIFICATION_ATTEMPT_COUNT):
        if (is_intact := await monitor.verify_data()) is not None:
            return is_intact
        await asyncio.sleep(_VERIFICATION_RETRY_SECONDS)
    return None


def _read_replayed_segment(postmaster_pid: int) -> str | None:
    """The title of the startup process names the WAL segment that it replays."""
    with contextlib.suppress(psutil.Error):
        for child in psutil.Process(postmaster_pid).children():
            if match := re.search(r"startup .*([0-9A-F]{24})", " ".join(child.cmdline())):
                return match[1]
    return None


class DiskProbe:
    """Measures how long the disk of a node takes to flush a write."""

    def __init__(self, directory: NodeDirectory) -> None:
        self._path = directory.run_path / "probe"
        self._seconds = 0.0
        self._start_time: float | None = None
        threading.Thread(target=self._probe_forever, daemon=True).start()

    def get_sync_seconds(self) -> float:
        start_time = self._start_time
        return max(self._seconds, 0.0 if start_time is None else time.monotonic() - start_time)

    def _probe_forever(self) -> None:
        while True:
            self._start_time = start_time = time.monotonic()
            # A full or failing disk stops PostgreSQL, which the other nodes notice.
            with contextlib.suppress(OSError):
                descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
                try:
                    os.write(descriptor, os.urandom(1))
                    os.fdatasync(descriptor)
                finally:
                    os.close(descriptor)
            self._seconds, self._start_time = time.monotonic() - start_time, None
            time.sleep(_PROBE_INTERVAL_SECONDS)
