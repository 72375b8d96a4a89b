"""The data directory of a local cluster, and the files in it."""

import contextlib
import fcntl
from collections.abc import Iterator
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from retrycheck.cluster.credentials import generate_secret
from retrycheck.durable_files import replace_file
from retrycheck.service.errors import ConfigurationError
from retrycheck.service.storage.tokens import generate_token
from retrycheck.service.storage.urls import SQLITE_PREFIX

StoreKind = Literal["sqlite", "postgres"]
Role = Literal["server", "worker", "store"]

_Content = TypeVar("_Content")


class SavedSettings(msgspec.Struct):
    """`settings.json`: what stays the same when a cluster is resumed."""

    store: StoreKind
    token: str = msgspec.field(default_factory=generate_token)
    secret: str = msgspec.field(default_factory=generate_secret)
    api_ports: list[int] = []
    format: Literal[1] = 1


class NodeDescription(msgspec.Struct, omit_defaults=True):
    role: Role
    pid: int
    url: str | None = None


class ClusterDescription(msgspec.Struct):
    """`cluster.json`, which exists while the cluster is up. `url` lists every server."""

    url: str
    token: str
    store_url: str
    nodes: list[NodeDescription]


class DataDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self.description_path = self.path / "cluster.json"
        self.environment_path = self.path / "env.sh"
        self.settings_path = self.path / "settings.json"
        # A cluster that awaits `admin restore` has no `cluster.json` yet.
        self.store_url_path = self.path / "store-url.json"
        self.log_directory = self.path / "logs"
        self._sqlite_path = self.path / "store.sqlite3"
        # The default of a server on that file, and that of a cluster on either store.
        self.acknowledgement_path = self.path / "store.sqlite3-log"
        self.sqlite_url = f"{SQLITE_PREFIX}{self._sqlite_path}"

    @contextlib.contextmanager
    def lock(self) -> Iterator[None]:
        """Create the directory, exclude other clusters, and remove a stale `cluster.json`."""
        self.log_directory.mkdir(parents=True, exist_ok=True)
        with (self.path / "lock").open("w") as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise ConfigurationError(f"another cluster is running in {self.path}") from None
            for path in (self.description_path, self.store_url_path):
                path.unlink(missing_ok=True)
            try:
                yield
            finally:
                self.description_path.unlink(missing_ok=True)

    def load_settings(self, store: StoreKind | None) -> SavedSettings:
        """Return the saved settings, or new ones. `store` must agree with the saved kind."""
        # `admin restore` and `admin create-token` create the SQLite file, and no settings.
        kind: StoreKind = "sqlite" if store is None or self._sqlite_path.exists() else store
        settings = _read_json(self.settings_path, SavedSettings) or SavedSettings(kind)
        if store not in (None, settings.store):
            raise ConfigurationError(
                f"{self.path} holds a cluster with --store {settings.store}, not {store}; "
                "to move its runs, run `retrycheck admin backup`, start a cluster in an empty "
                "directory, and then run `retrycheck admin restore --data-dir` with that directory"
            )
        return settings

    def find_store_url(self) -> str:
        """The URL's file outlasts its cluster, and in a copy it names the original's store."""
        if self.load_settings(None).store == "sqlite":
            return self.sqlite_url
        url = _read_json(self.store_url_path, str)
        if url is None or not self._is_locked():
            raise ConfigurationError(f"the PostgreSQL store in {self.path} is not running")
        return url

    def _is_locked(self) -> bool:
        with (self.path / "lock").open("a+") as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
        return False


def write_json(path: Path, content: object) -> None:
    with replace_file(path) as file:
        file.write(msgspec.json.format(msgspec.json.encode(content)) + b"\n")


def _read_json(path: Path, content_type: type[_Content]) -> _Content | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=content_type)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise ConfigurationError(f"{path} is invalid: {error}") from error
