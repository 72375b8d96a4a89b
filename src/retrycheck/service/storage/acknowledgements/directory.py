"""The directory of a log, which the processes of one machine can share."""

import contextlib
import fcntl
import hashlib
import logging
import os
import secrets
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import IO

import msgspec
import platformdirs

from retrycheck.durable_files import adopt_owner, replace_file, sync_path
from retrycheck.service.errors import ConfigurationError
from retrycheck.service.storage.acknowledgements import segments
from retrycheck.service.storage.acknowledgements.counts import Counts, Identity, Keeper, Segment
from retrycheck.service.storage.acknowledgements.recording import TableRows
from retrycheck.service.storage.blobs import DIGEST_BYTES
from retrycheck.service.storage.urls import SQLITE_PREFIX

DIRECTORY_VARIABLE = "RETRYCHECK_LOG_DIR"
# The log of such a server has an empty file with its identifier. Those of 0.2.0 have no prefix.
SERVER_ID_PREFIX = "server-"

_SEGMENT_SUFFIX, _CHECKPOINT_SUFFIX, _RUNS_SUFFIX = ".segment", ".checkpoint", ".runs"
_INSTANCE_SUFFIX = ".instance"
_LOGGER = logging.getLogger(__name__)


class StoreCopy(msgspec.Struct, frozen=True):
    """A store with the counts `required` has every row of the counts `covered`."""

    finished_at: float = 0.0
    covered: Counts = {}
    required: Counts = {}


class Checkpoint(msgspec.Struct, frozen=True):
    """What the store is known to have had: the counts of all logs, the tokens and the projects."""

    segments: dict[str, Segment] = {}
    rows: TableRows = {}
    copy: StoreCopy = StoreCopy()
    accepted_loss_count: int = 0
    keepers: list[Keeper] = []
    identities: list[Identity] = []


def get_default_path(store_url: str) -> Path:
    if store_url.startswith(SQLITE_PREFIX):
        return Path(f"{Path(store_url.removeprefix(SQLITE_PREFIX)).resolve()}-log")
    # systemd sets the variable, and its units can write nowhere else.
    systemd_path = os.environ.get("STATE_DIRECTORY", "").partition(":")[0]
    root = Path(systemd_path or platformdirs.user_state_dir("retrycheck"))
    return root / f"log-{_compute_name(store_url)}"


def _compute_name(text: str) -> str:
    return hashlib.sha256(text.encode(errors="surrogateescape")).hexdigest()[:16]


def _read_or_create_id(path: Path, content: bytes | None = None) -> bytes:
    """Of concurrent processes, only one creates the link, and none reads it half written."""
    if not path.exists():
        with replace_file(own_path := path.with_name(f".{secrets.token_hex(8)}")) as file:
            adopt_owner(file.fileno(), path.parent)
            file.write(content or own_path.name.encode())
        with contextlib.suppress(FileExistsError):
            path.hardlink_to(own_path)
        own_path.unlink()
    return path.read_bytes()


def open_other_directory(keeper: Keeper, location: str) -> "LogDirectory | None":
    """Return the log of `keeper`, if it is on this machine and readable."""
    path = Path(keeper.directory_path)
    with contextlib.suppress(OSError, ConfigurationError):
        if path.is_absolute() and os.access(path, os.R_OK) and (path / "id").exists():
            directory = LogDirectory(path, location)
            return directory if directory.id == keeper.directory_id else None
    return None


class LogDirectory:
    """The name of each file starts with the identity of its store.

    `location` is the `Database.location` of this process.
    """

    def __init__(self, path: Path, location: str) -> None:
        self._location_prefix = f"store-{_compute_name(location)}-"
        self.path = path.absolute()
        try:
            self._create_directory()
            self._id_content = _read_or_create_id(self.path / "id")
        except OSError as error:
            message = f"cannot keep the acknowledgement log in {self.path}; give --log-dir: {error}"
            raise ConfigurationError(message) from error
        self.id = hashlib.sha256(self._id_content).hexdigest()[:16]
        self._confirmed_counts: dict[Path, tuple[int, int]] = {}
        self._instance_file: IO[bytes] | None = None

    def add_server(self, server_id: str) -> None:
        """Record that this server writes here, also after the directory was deleted under it."""
        if not (path := self.path / server_id).exists():
            self._create_directory()
            _read_or_create_id(self.path / "id", self._id_content)
            self._write_file(path.name, b"")

    def is_log_of(self, keeper: Keeper) -> bool:
        """A clone or an old copy has the identifier of a log, but not its later servers."""
        return keeper.directory_id == self.id and (
            not keeper.server_id.startswith(SERVER_ID_PREFIX)
            or (self.path / keeper.server_id).exists()
        )

    def lock_instance(self, instance: str) -> None:
        """Declare, until `unlock_instance` or the end of this process, which store it serves."""
        path, file = self._get_instance_path(instance), self._instance_file
        if file is None or file.name != str(path) or not path.exists():
            self.unlock_instance()
            self._create_directory()
            file = self._instance_file = open(str(path), "ab")  # noqa: SIM115
            adopt_owner(file.fileno(), self.path)
            fcntl.flock(file, fcntl.LOCK_SH)
        os.utime(path)

    def unlock_instance(self) -> None:
        file, self._instance_file = self._instance_file, None
        if file is not None:
            with file:
                # A fork may hold a copy of the descriptor.
                fcntl.flock(file, fcntl.LOCK_UN)

    def has_other_instance(self, instance: str) -> bool:
        """Return whether a running server uses this log with another store than `instance`."""
        for path in self._list_other_instances(instance):
            try:
                with path.open("rb") as file:
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    fcntl.flock(file, fcntl.LOCK_UN)
            except BlockingIOError:
                return True
        return False

    def get_use_time(self, identity: str, instance: str) -> float:
        """Return when `identity` was last written, or another store than `instance` served."""
        times = [0.0]
        for path in (*self._list_files(identity, ""), *self._list_other_instances(instance)):
            with contextlib.suppress(FileNotFoundError):
                times.append(path.stat().st_mtime)
        return max(times)

    def verify_space(self, byte_count: int) -> None:
        """Raise `OSError` unless `byte_count` bytes can be flushed to the disk."""
        self._create_directory()
        with tempfile.TemporaryFile(dir=self.path, prefix=".") as file:
            # Some file systems compress.
            file.write(os.urandom(byte_count))
            file.flush()
            os.fdatasync(file.fileno())

    def is_copy_of(self, keeper: Keeper) -> bool:
        """Return whether the log of `keeper`, which has this identifier, had another path."""
        return os.path.realpath(keeper.directory_path) != os.path.realpath(self.path)

    def find_identity(self) -> str | None:
        paths = self._list_files("", _CHECKPOINT_SUFFIX) + self._list_files("", _SEGMENT_SUFFIX)
        return paths[0].stem.partition("-")[0] if paths else None

    def set_aside_files(self, identity: str) -> None:
        (target := self.path / "discarded").mkdir(exist_ok=True)
        for path in self.path.glob(f"{identity}*"):
            with contextlib.suppress(FileNotFoundError):
                path.rename(target / path.name)

    def create_segment(self, identity: str, earliest_time: int) -> segments.SegmentWriter:
        """The identifiers of segments sort by the time of their creation."""
        self._create_directory()
        nanoseconds = max(time.time_ns(), earliest_time * 10**9)
        segment_id = f"{identity}-{nanoseconds:020}-{secrets.token_hex(4)}"
        return segments.SegmentWriter(self.get_segment_path(segment_id))

    def get_segment_path(self, segment_id: str) -> Path:
        return self.path / f"{segment_id}{_SEGMENT_SUFFIX}"

    def count_confirmed_records(self, identity: str) -> Counts:
        """Return the count of each segment, the oldest first."""
        counts = {}
        for path in self._list_files(identity, _SEGMENT_SUFFIX):
            with contextlib.suppress(FileNotFoundError):
                byte_count, cached = path.stat().st_size, self._confirmed_counts.get(path)
                if cached is None or cached[0] != byte_count:
                    cached = (byte_count, segments.count_confirmed_records(path))
                counts[path.stem], self._confirmed_counts[path] = cached[1], cached
        return counts

    def read_checkpoint(self, identity: str) -> Checkpoint:
        """The store supplies what an absent or damaged file lacks."""
        path = self.path / f"{identity}{_CHECKPOINT_SUFFIX}"
        with contextlib.suppress(FileNotFoundError):
            content = path.read_bytes()
            if hashlib.sha256(content[DIGEST_BYTES:]).digest() == content[:DIGEST_BYTES]:
                return msgspec.msgpack.decode(content[DIGEST_BYTES:], type=Checkpoint)
            _LOGGER.error("the checkpoint %s is damaged, and is written again", path)
        return Checkpoint()

    def write_checkpoint(self, identity: str, checkpoint: Checkpoint) -> None:
        content = msgspec.msgpack.encode(checkpoint)
        self._write_file(
            f"{identity}{_CHECKPOINT_SUFFIX}", hashlib.sha256(content).digest() + content
        )

    @contextlib.contextmanager
    def lock_copy(self) -> Iterator[None]:
        """Raise `BlockingIOError` if another process is copying the store."""
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            yield
        finally:
            os.close(descriptor)

    def read_earlier_run_ids(self, identity: str) -> bytes | None:
        """Return the identifiers that have no checksum, one on each line."""
        with contextlib.suppress(FileNotFoundError):
            return (self.path / f"{identity}{_RUNS_SUFFIX}").read_bytes()
        return None

    def write_earlier_run_ids(self, identity: str, content: bytes) -> None:
        self._write_file(f"{identity}{_RUNS_SUFFIX}", content)

    def _write_file(self, name: str, content: bytes) -> None:
        self._create_directory()
        with replace_file(self.path / name) as file:
            adopt_owner(file.fileno(), self.path)
            file.write(content)

    def _create_directory(self) -> None:
        """It can also be deleted under a running server."""
        if not self.path.is_dir():
            self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
            adopt_owner(self.path, self.path.parent)
            sync_path(self.path.parent)

    def _list_other_instances(self, instance: str) -> set[Path]:
        """A server with the same location follows to `instance`, even if it is paused now."""
        return {
            path
            for path in self._list_files("", _INSTANCE_SUFFIX)
            if not path.name.startswith(self._location_prefix)
            and not path.stem.endswith(_compute_name(instance))
        }

    def _get_instance_path(self, instance: str) -> Path:
        return self.path / f"{self._location_prefix}{_compute_name(instance)}{_INSTANCE_SUFFIX}"

    def _list_files(self, prefix: str, suffix: str) -> list[Path]:
        return sorted(self.path.glob(f"{prefix}*{suffix}"))
