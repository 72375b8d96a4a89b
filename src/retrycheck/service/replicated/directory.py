"""The data directory of a store node."""

import contextlib
import errno
import fcntl
import logging
import os
import re
import shutil
import statistics
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from retrycheck.durable_files import replace_file
from retrycheck.service.errors import ConfigurationError
from retrycheck.service.replicated.address_book import History
from retrycheck.service.replicated.gate import Lineage
from retrycheck.service.replicated.members import NODE_COUNT
from retrycheck.service.replicated.programs import Programs

# The supervisor of a killed node holds the lock until it has killed the other processes.
_LOCK_TIMEOUT_SECONDS = 5.0
_LOCK_POLL_SECONDS = 0.05
# The databases `template1` and `postgres` have copies of the version file.
_VERSION_FILES = ("base/1/PG_VERSION", "base/5/PG_VERSION", "PG_VERSION")
# No standby follows a timeline that forks before its position, but a promotion skips its number.
_SKIPPED_HISTORY = "1\t0/1\tabandoned\n"
_WRITE_FILE_SCRIPT = 'printf %s "$1" > "$0.new" && sync "$0.new" && mv "$0.new" "$0"'
_LOGGER = logging.getLogger(__name__)


class NodeDirectory:
    """Nothing in `run_path` or `etcd_path` outlives a start."""

    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        # The operator has declared that this disk may start the store while the others are empty.
        self.sole_copy_marker = self.path / "sole-copy"
        # The data is damaged in a way that an inspection may not find.
        self.damage_marker = self.path / "damaged"
        # A pass has found damage or a difference, so a start reads all data until one finds none.
        self.suspect_marker = self.path / "suspect"
        self.lineage_path = self.path / "lineage.json"
        self.addresses_path = self.path / "addresses.json"
        self.epoch_path = self.path / "epoch"
        self.history_path = self.path / "history"
        self.run_path = self.path / "run"
        self.authority_path = self.run_path / "authority.pem"
        self.identity_path = self.run_path / "identity.pem"
        # Only this subdirectory belongs to the unprivileged account.
        self.state_path = self.path / "state"
        self.data_path = self.state_path / "postgres"
        self.pid_path = self.data_path / "postmaster.pid"
        self.etcd_path = self.state_path / "etcd"
        # `data_path` is being created, rewritten or deleted, and is worthless if that stops.
        self.incomplete_marker = self.state_path / "incomplete"
        self.programs = Programs(self._read_data_version())

    @contextlib.contextmanager
    def lock(self) -> Iterator[None]:
        """Create the directory, exclude other nodes, and give the account its files."""
        create_directory(self.run_path)
        with (self.path / "lock").open("w") as lock_file:
            end_time = time.monotonic() + _LOCK_TIMEOUT_SECONDS
            while not _try_lock(lock_file.fileno()):
                if time.monotonic() > end_time:
                    raise ConfigurationError(f"a store node is running in {self.path}")
                time.sleep(_LOCK_POLL_SECONDS)
            self.state_path.mkdir(mode=0o700, exist_ok=True)
            self._grant_access()
            yield

    def has_data(self) -> bool:
        return any(self.data_path.glob("*")) and not self.incomplete_marker.exists()

    def is_postgres_starting(self) -> bool:
        """The PID file gets its line of status only after the port is open."""
        with contextlib.suppress(FileNotFoundError):
            return re.search(rb"\n(ready|standby|stopping)", self.pid_path.read_bytes()) is None
        return False

    def read_lineage(self) -> Lineage:
        """Earlier releases wrote no such file."""
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            return msgspec.json.decode(self.lineage_path.read_bytes(), type=Lineage)
        return Lineage()

    def write_lineage(self, lineage: Lineage) -> None:
        with replace_file(self.lineage_path) as file:
            file.write(msgspec.json.encode(lineage))

    def read_addresses(self) -> History:
        """The file exists once a node has been replaced. The other nodes supply a damaged one."""
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            history: History = msgspec.json.decode(self.addresses_path.read_bytes(), type=History)
            return history if len(history) == NODE_COUNT else ()
        return ()

    def write_addresses(self, history: History) -> None:
        with replace_file(self.addresses_path) as file:
            file.write(msgspec.json.encode(history))

    def read_epoch(self) -> int:
        with contextlib.suppress(FileNotFoundError, ValueError):
            return int(self.epoch_path.read_bytes())
        return 0

    def write_epoch(self, epoch: int) -> None:
        with replace_file(self.epoch_path) as file:
            file.write(b"%d" % epoch)

    def verify_history(self, timeline: int) -> bool:
        """Compare the history file of the data's `timeline` with its copy, or create that copy.

        That file has no checksum and never changes, and a promotion copies it to every node.
        """
        path = self._get_history_path(timeline)
        name, content, copy = path.name, b"", b""
        try:
            content = path.read_bytes()
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.EIO):
                # A lack of descriptors or memory says nothing about the file.
                return True
        with contextlib.suppress(OSError):
            copy = self.history_path.read_bytes()
        copied_name, _, copied_content = copy.partition(b"\n")
        has_copy = copied_name == name.encode()
        if content and not has_copy:
            # On a full disk, the next call tries again.
            with contextlib.suppress(OSError), replace_file(self.history_path) as file:
                file.write(b"%s\n%s" % (name.encode(), content))
        elif has_copy and copied_content != content:
            _LOGGER.error("the data is damaged: the history of timeline %d has changed", timeline)
            return False
        return True

    def has_history(self, timeline: int) -> bool:
        """Return whether PostgreSQL knows `timeline` as one that it can follow."""
        try:
            return self._get_history_path(timeline).read_bytes() != _SKIPPED_HISTORY.encode()
        except OSError as error:
            return error.errno != errno.ENOENT

    def delete_history(self, timeline: int) -> None:
        self._get_history_path(timeline).unlink(missing_ok=True)

    def skip_timelines(self, timelines: range) -> bool:
        """Make the next promotion take a number after `timelines`. Return False on failure."""
        paths = list(map(self._get_history_path, timelines))
        for path in paths:
            if not path.exists():
                self.programs.run_program("sh", "-c", _WRITE_FILE_SCRIPT, path, _SKIPPED_HISTORY)
        return all(path.exists() for path in paths) and not any(map(self.has_history, timelines))

    def discard_data(self) -> None:
        create_marker(self.incomplete_marker)
        self.programs.transfer_ownership(self.incomplete_marker)
        self.sole_copy_marker.unlink(missing_ok=True)
        self.damage_marker.unlink(missing_ok=True)
        self.suspect_marker.unlink(missing_ok=True)
        self.history_path.unlink(missing_ok=True)
        self.lineage_path.unlink(missing_ok=True)
        remove_directory(self.data_path)

    def write_run_file(self, name: str, content: bytes, mode: int = 0o600) -> Path:
        path = self.run_path / name
        with replace_file(path) as file:
            file.write(content)
            os.fchmod(file.fileno(), mode)
        self.programs.transfer_ownership(path)
        return path

    def _get_history_path(self, timeline: int) -> Path:
        return self.data_path / "pg_wal" / f"{timeline:08X}.history"

    def _read_data_version(self) -> str | None:
        """The files have no checksum, so their majority decides."""
        versions = []
        for name in _VERSION_FILES:
            with contextlib.suppress(FileNotFoundError, NotADirectoryError):
                versions.append((self.data_path / name).read_bytes().strip())
        numbers = [version.decode() for version in versions if version.isdigit()]
        return statistics.mode(numbers) if numbers else None

    def _grant_access(self) -> None:
        if (account := self.programs.account) is None:
            return
        if not self.programs.can_read(self.run_path):
            raise ConfigurationError(
                f"PostgreSQL does not run as root, and its user {account.pw_name} cannot reach "
                f"{self.path}; select a --data-dir that it can enter, such as "
                "/var/lib/retrycheck, or run this command as another user"
            )
        # Files that root restored from a copy belong to root.
        roots = [path for path in (self.state_path, self.data_path) if path.exists()]
        if any(path.stat().st_uid != account.pw_uid for path in roots):
            for path in (*self.state_path.rglob("*"), self.state_path):
                self.programs.transfer_ownership(path)


def create_directory(path: Path) -> None:
    """Create `path` and its missing parents so that the account can enter them, with any umask."""
    for directory in (*reversed(path.parents), path):
        if not directory.exists():
            directory.mkdir(exist_ok=True)
            directory.chmod(0o755)


def create_marker(path: Path) -> None:
    with replace_file(path):
        pass


def remove_directory(path: Path) -> None:
    if path.exists():
        shutil.rmtree(path)


def _try_lock(descriptor: int) -> bool:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
